"""A real venue on loopback, and the faults done to it."""
