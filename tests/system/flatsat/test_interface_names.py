"""An interface has several names, and may go at any moment."""

from benches import ON_X86, run_on_bench

pytestmark = ON_X86
LONG = "the-bench-by-the-window"  # only an alternative name can be over 15 characters


def test_a_node_and_its_segment_come_back_by_their_alternative_names(binary, kestrel, tmp_path):
    script = f"""ip2 link property add dev vcan0 altname {LONG} altname cable
        ip2 link property add dev vcan1 altname wheels
        gw() {{ timeout 5 kestrel node --can $1 --segment wheels=$2 /in/vehicle.toml gw --dir run; }}
        gw vcan0 cable 2>shared.said
        sed -i 's/"fc-a", "gw"/"gw"/' /in/vehicle.toml
        start $computers; gw {LONG} wheels 2>gw.log & sleep 1
        for link in vcan0 vcan1; do ip2 link set $link down; done; sleep 0.2
        for link in vcan0 vcan1; do ip2 link set $link up; done; sleep 1
        listen after; cp fc-a.log so-far"""
    out = run_on_bench(binary, tmp_path, script)
    assert "a segment needs an interface of its own" in (out / "shared.said").read_text()
    assert (out / "so-far").read_text().endswith("fc-a, fc-b, fc-c, gw\n")
    assert " 201#" in (out / "after.frames").read_text()


def test_an_interface_that_goes_while_a_node_asks_about_it_ends_no_node(binary, tmp_path):
    """The library takes it away just as the node asks for its settings."""
    script = """start fc-b fc-c gw; LD_PRELOAD=/in/vanishing_link.so start fc-a; sleep 1
        ip2 link del vcan1; sleep 0.1; touch /tmp/armed
        for round in 1 2 3 4 5; do ip2 link add vcan1 up type vcan; sleep 0.1; ip2 link del vcan1; done
        mv /tmp/armed struck; ip2 link add vcan1 up type vcan; sleep 0.3
        kill -0 $(cat /tmp/fc-a) && touch alive; true"""
    out = run_on_bench(binary, tmp_path, script, shim="vanishing_link")
    assert (out / "struck").read_text() and (out / "alive").exists(), (out / "fc-a.log").read_text()
