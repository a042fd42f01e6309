"""What keeps the README and the manual usable as they change."""

import re


def test_the_readme_is_short(root):
    """Its known issues must be complete, however many they are."""
    assert len((root / "README.md").read_text().partition("## Known issues")[0].split()) < 650


def test_the_index_lists_every_page(root):
    listed = set(re.findall(r"\]\(([\w-]+\.md)", (root / "docs/README.md").read_text()))
    assert {page.name for page in root.glob("docs/*.md")} - listed == {"README.md"}
