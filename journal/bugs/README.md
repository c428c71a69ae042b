# Bugs

Each entry says who found the bug, how it showed, its cause, its fix and its test. The
[manual](../../docs/known-issues.md) lists those that are still open.

- [Admission](admission/README.md)
- [The SDKs and the command line](clients/README.md)
- [Clocks and reopening](clock/README.md)
- [Failing disks, memory and the executor's thread](disks/README.md)
- [Orders, keys and sweeps](engine/README.md)
- [Gateways, feeds and queries](gateway/README.md)
- [The archive, backups and epochs](history/README.md)
- [Hyperliquid's API](hyperliquid/README.md)
- [Links and flow control](links/README.md)
- [Margin, liquidation and deficits](money/README.md)
- [The operator's tools](operating/README.md)
- [Ordering and logs](ordering/README.md)
- [The checkers and the simulator](testing/README.md)
- [Upgrades](upgrade/README.md)
