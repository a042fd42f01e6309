"""What the test suite itself must keep to."""


def test_no_unit_test_is_switched_off(root):
    assert not [path.name for path in (root / "tests").rglob("*.cpp") if "DISABLED_" in path.read_text()]
