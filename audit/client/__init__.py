"""A client of the binary protocol that records every frame."""
