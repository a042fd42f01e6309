"""One cut of both cables leaves many nodes or frames on the minority's side, which then vetoes."""

from sketches import fault, stream, write_scenario, write_vehicle

MINORITY = """fc-b thruster-7 thruster-11 sun-4 thruster-4 thermal-3 gnss-1 radio-2 payload-3 thruster-6
    wheel-3 gnss-2 power-3 payload-1 thruster-2""".split()
HALF = """fc-a fc-c dh-b star-1 gnss-2 thruster-8 sun-3 imu-c power-2 imu-b thruster-3 gnss-1 thruster-7
    payload-3 thruster-10 sun-1 mag-2 payload-2 star-2 thruster-6 power-3 thruster-9 mag-1""".split()


def test_a_mended_split_excludes_nobody_on_the_majoritys_side(simulate, history_of, root, tmp_path):
    for beat in range(14):
        split = fault("split", 53.069 + 2.5 * beat, side=MINORITY, for_ms=7.5433)
        scenario = write_scenario(tmp_path, 0.13, split, seed=7200376)
        simulate(root / "vehicles/kestrel-9.toml", scenario, judged=False)
        excluded = {line["node"] for line in history_of(tmp_path / "run", "--event", "excluded")}
        assert excluded and excluded <= set(MINORITY)


def test_a_brief_split_through_the_middle_removes_nobody_after_its_excuse(simulate, root, tmp_path):
    parted = 0
    for step in range(60):
        split = fault("split", 29.73 + 2.5 * (step % 10), side=HALF, for_ms=0.2)
        scenario = write_scenario(tmp_path, 0.13, split, seed=7200264 + step // 10)
        summary = simulate(root / "vehicles/kestrel-9.toml", scenario, judged=False)
        parted += summary["exclusions"] > 0
        assert summary["promises"]["membership"]["breaches"] == 0
    assert parted > 40, "the others hide no frame of the log"


def test_a_split_in_a_long_burst_restarts_nothing(simulate, tmp_path):
    """The computers miss a dozen of one sender's 72 frames in a round."""
    bursts = [stream(f"s{n}", "scanner", 50, "fast", bytes=1, offset_ms=20, burst=24) for n in range(3)]
    vehicle = write_vehicle(tmp_path, ["c0", "c1", "c2"], ["scanner", "valve"], *bursts)
    vehicle.write_text(vehicle.read_text().replace("[classes]", "[classes]\nfast = 4.9"))
    for step in range(10):
        split = fault("split", 20.3 + 0.3 * step, bus="both", side=["scanner", "valve"], for_ms=0.8)
        summary = simulate(vehicle, write_scenario(tmp_path, 0.05, split), judged=False)
        assert summary["exclusions"] > 0 and summary["group_restarts"] == 0
