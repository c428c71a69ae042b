from pathlib import Path

import pytest
from delegate import Delegate, quote


@pytest.fixture
def agent(tmp_path: Path) -> Delegate:
    quote()
    return Delegate(tmp_path)
