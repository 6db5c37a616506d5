"""The examples in docs/, so that tests run what the manual shows."""

import re

from harness.commands import REPOSITORY_ROOT


def read_code_blocks(page_name: str, language: str) -> str:
    """Return the concatenation of the page's code blocks in that language."""
    text = (REPOSITORY_ROOT / "docs" / page_name).read_text()
    return "".join(re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL))
