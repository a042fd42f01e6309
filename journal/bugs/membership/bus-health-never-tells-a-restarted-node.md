# bus-health-never-tells-a-restarted-node

**Found by** a tester of the fixes for 0.5.0 (a model).

**How it showed.** While one computer's transmitter was bad on bus b, a node that restarted was never told.

**Cause.** The first fix let a spoilt frame only keep a failure standing. A receiver learnt of one only as the fault began, when all gates shut the medium.

**Fix.** Four spoilt frames of one sender in a row are a failure too.

**Cost.** Heavy noise is reported as a failure sooner. The register of a real device would need to tell senders apart by their identifiers.

**Test.** `test_a_node_that_restarts_is_told_of_a_bad_transmitter_again`.
