"""The audit beside a load of tens of millions of messages. README.md says what it checks."""
