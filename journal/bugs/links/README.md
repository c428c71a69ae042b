# Links and flow control

| bug | entry |
|---|---|
| One file copy on a region's uplink left its makers in doubt | [a-copy-starved-the-makers](a-copy-starved-the-makers.md) |
| BBR choked a connection whose route had grown | [bbr-kept-the-old-route](bbr-kept-the-old-route.md) |
| On a policed uplink, copies keep their own loss going | [copies-keep-their-own-loss-going](copies-keep-their-own-loss-going.md) |
| On shared hosts, an idle link's delay counted as none | [idle-links-hid-their-delay](idle-links-hid-their-delay.md) |
| After a route had grown, a burst left its worker at 4,000 cancels a second | [longer-route-held-a-burst](longer-route-held-a-burst.md) |
| After a route had grown, a cut between two regions stopped all blocks | [longer-route-starved-fetches](longer-route-starved-fetches.md) |
| A longer route stopped the copies that hide lost packets | [longer-route-stopped-copies](longer-route-stopped-copies.md) |
| After a burst on a full port, one link's executors fell behind | [a-full-port-left-one-link-behind](a-full-port-left-one-link-behind.md) |
| BBR went on overfilling a short buffer | [bbr-overfilled-a-short-buffer](bbr-overfilled-a-short-buffer.md) |
| Links of 10 Mbit/s collapsed the venue | [narrow-links-collapsed-the-venue](narrow-links-collapsed-the-venue.md) |
| After a route had grown, a slight loss kept a connection too slow for minutes | [reno-stayed-on-a-longer-route](reno-stayed-on-a-longer-route.md) |
