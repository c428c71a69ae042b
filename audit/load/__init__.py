"""What the audit's clients do."""
