use std::collections::BTreeSet;

use super::*;

#[test]
fn slices_share_out_every_sender_evenly_and_each_uses_few_gateways() {
    let (senders, gateways) = (6_000, 30);
    let bundle = |rank: u32| Bundle {
        members: vec![Member { group: 0, rank }],
        connections: vec![(GatewayId((rank % gateways) as u16), None)],
        standbys: Vec::new(),
    };
    for count in [1, 7, 30, 100] {
        let mut ranks = Vec::new();
        for index in 0..count {
            let all = (0..senders).map(bundle).collect();
            let own = part(all, Slice { index, count }, |gateway| (gateway.0 % 3) as u8);
            let used: BTreeSet<GatewayId> = own.iter().map(|bundle| bundle.connections[0].0).collect();
            assert!(used.len() <= (gateways as usize).div_ceil(count) + 1, "{index}/{count} uses {used:?}");
            assert!(own.len().abs_diff(senders as usize / count) <= 1);
            ranks.extend(own.iter().map(|bundle| bundle.members[0].rank));
        }
        ranks.sort_unstable();
        assert!(ranks.into_iter().eq(0..senders));
    }
}
