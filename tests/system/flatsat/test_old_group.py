"""A computer that is started in a running group of 0.6.0."""

from benches import ON_X86, run_on_bench

pytestmark = ON_X86


def test_a_computer_is_told_that_the_group_is_of_an_earlier_release(binary, kestrel, tmp_path):
    """A recording stands for that group, since it too beats and answers no roll call."""
    script = """start $computers; sleep 1; stop TERM fc-c; sleep 0.2
        candump -L vcan0 >group.frames & sleep 1; kill $!; stop TERM fc-a fc-b
        canplayer -l i -I group.frames &
        for dir in run blank; do
          timeout 3 kestrel node --can vcan0 /in/vehicle.toml fc-c --dir $dir 2>$dir.said; echo $? >>$dir.said
        done
        kill $!"""
    out = run_on_bench(binary, tmp_path, script)
    for folder in "run", "blank":
        assert (out / f"{folder}.said").read_text().endswith("upgrade all its computers together\n2\n")
    kestrel("check", out / "run")
