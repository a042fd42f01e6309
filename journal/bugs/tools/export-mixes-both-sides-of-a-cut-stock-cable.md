# export-mixes-both-sides-of-a-cut-stock-cable

**Found by** a tester (a model), at 0ca75c54.

**How it showed.** Both sides' frames were `can0`, so `decode` lost deliveries and made one up.

**Cause.** The export took the nodes for joined by bus b, which a stock vehicle lacks.

**Fix.** It goes by the vehicle's buses, as the checker does.

**Cost.** None.

**Tests.** `test_a_cut_through_a_stock_vehicles_only_cable_leaves_no_gap`.
