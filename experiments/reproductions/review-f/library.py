"""Makes the shared modules importable as library.NAME."""
from pathlib import Path

__path__ = [str(Path(__file__).resolve().parents[1] / "library")]
