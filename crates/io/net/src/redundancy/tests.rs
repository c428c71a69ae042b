use super::*;

/// A node with three long links, each of which sends a packet every 2 ms.
#[derive(Default)]
struct Node {
    redundancy: Redundancy<usize>,
    now_us: Micros,
    counts: [TcpCounts; 3],
    queues: [SendQueue; 3],
    write_bytes: usize,
}

impl Node {
    /// Each link loses so many packets in a thousand. Returns the copies of each one's last write.
    fn run(&mut self, span_ms: u64, lost_per_1000: [u32; 3]) -> [u8; 3] {
        let mut copies = [0; 3];
        for _ in 0..span_ms / 2 {
            self.now_us += 2_000;
            for (peer, counts) in self.counts.iter_mut().enumerate() {
                counts.sent_packets += 1;
                counts.lost_packets +=
                    u32::from(counts.sent_packets * lost_per_1000[peer] % 1_000 < lost_per_1000[peer]);
                copies[peer] = self.redundancy.copies(
                    self.now_us,
                    peer,
                    [*counts, TcpCounts::default()],
                    self.queues[peer],
                    self.write_bytes,
                );
            }
        }
        copies
    }
}

#[test]
fn copies_follow_the_loss_until_it_looks_like_a_full_link_or_port() {
    for (lost_per_1000, copies) in [
        ([0, 0, 0], [0, 0, 0]),
        ([1, 0, 0], [1, 1, 1]),
        ([10, 10, 10], [1, 1, 1]),
        ([50, 50, 0], [2, 2, 1]),
        ([200, 50, 0], [0, 2, 1]),
        ([50, 50, 50], [0, 0, 0]),
    ] {
        assert_eq!(Node::default().run(5_000, lost_per_1000), copies, "{lost_per_1000:?}");
    }
}

/// A limit on the rate drops packets only while there are copies (`journal/bugs/links/copies-keep-their-own-loss-going.md`).
#[test]
fn copies_that_cause_their_own_loss_stop() {
    let mut node = Node::default();
    let (mut copies, mut last_copy_ms) = (node.run(200, [10; 3]), 0);
    for ms in (0..50_000).step_by(10) {
        copies = node.run(10, [if copies == [0; 3] { 0 } else { 60 }; 3]);
        last_copy_ms = if copies == [0; 3] { last_copy_ms } else { ms };
    }
    assert!(last_copy_ms < 20_000, "they go on");
}

#[test]
fn one_lost_packet_is_remembered_for_five_seconds_unless_it_was_only_late() {
    let mut node = Node::default();
    node.run(1_000, [0; 3]);
    node.counts[0].lost_packets += 1;
    assert_eq!([80, 4_740, 400].map(|span_ms| node.run(span_ms, [0; 3])), [[1; 3], [1; 3], [0; 3]]);

    node.counts[0].lost_packets += 1;
    assert_eq!(node.run(80, [0; 3]), [1; 3]);
    node.counts[0].lost_packets -= 1;
    assert_eq!(node.run(200, [0; 3]), [0; 3]);

    node.counts[0].overtaking_packets += 12;
    assert_eq!([80, 4_740, 400].map(|span_ms| node.run(span_ms, [0; 3])), [[1; 3], [1; 3], [0; 3]]);
}

#[test]
fn a_link_with_a_queue_gets_no_copies_and_losses_meanwhile_bring_none() {
    let mut node = Node::default();
    node.run(2_000, [0; 3]);
    node.counts[0].queue_us = 15_000;
    assert_eq!(node.run(1_000, [10, 10, 0]), [0, 0, 0]);
    node.counts[0].queue_us = 0;
    assert_eq!([100, 1_000].map(|span_ms| node.run(span_ms, [10, 10, 0])), [[0; 3], [1; 3]]);
    node.counts[0].queue_us = 15_000;
    assert_eq!(node.run(10, [10, 10, 0]), [0, 1, 1]);
    node.counts[0].queue_us = 0;
    node.queues[2].measure(node.now_us, 150_000, 0, 15_000);
    assert_eq!(node.run(1_000, [10, 10, 0]), [1, 1, 0]);
}

#[test]
fn a_longer_route_gets_its_copies_back_and_a_queue_that_comes_and_goes_does_not() {
    for (ebb_us, copies) in [(40_000, [1; 3]), (10_000, [0; 3])] {
        let mut node = Node::default();
        node.run(2_000, [0; 3]);
        for (span_ms, queue_us) in [[(100, ebb_us), (900, 40_000)]; 6].concat() {
            node.counts.iter_mut().for_each(|it| it.queue_us = queue_us);
            node.run(span_ms, [10; 3]);
        }
        assert_eq!(node.run(2, [10; 3]), copies);
    }
}

#[test]
fn losses_just_before_a_queue_shows_bring_no_copies() {
    let mut node = Node::default();
    node.run(2_000, [0; 3]);
    (node.counts[0].lost_packets, node.counts[1].overtaking_packets) = (5, 5);
    assert_eq!(node.run(30, [0; 3]), [0; 3]);
    node.counts[0].queue_us = 15_000;
    node.run(30, [0; 3]);
    node.counts[0].queue_us = 0;
    assert_eq!(node.run(500, [0; 3]), [0; 3]);
}

#[test]
fn late_acknowledgements_on_a_quiet_link_are_no_queue() {
    let mut redundancy = Redundancy::default();
    let copies = (0..200).map(|sent_packets| {
        let counts = TcpCounts {
            sent_packets,
            lost_packets: sent_packets / 100,
            queue_us: 15_000,
            ..TcpCounts::default()
        };
        redundancy.copies(24_000 * Micros::from(sent_packets), (), [counts; 2], SendQueue::default(), 100)
    });
    assert!(Vec::from_iter(copies)[110..].iter().all(|&it| it > 0));
}

#[test]
fn a_burst_gets_one_copy_more_and_a_transfer_none() {
    let copies = |write_bytes| Node { write_bytes, ..Node::default() }.run(5_000, [50, 10, 1]);
    assert_eq!([500, 5_000, 100_000].map(copies), [[2, 1, 1], [3, 2, 1], [0, 0, 0]]);

    let mut node = Node { write_bytes: 5_000, ..Node::default() };
    node.queues[0].measure(0, 12_000, 0, 15_000);
    assert_eq!(node.run(5_000, [1, 1, 1]), [2, 1, 1]);
}

#[test]
fn later_copies_go_with_later_writes_and_never_reach_back_past_what_was_last_sent() {
    let mut repeats = Repeats::default();
    let firsts =
        (0..).zip([3, 3, 3, 3, 2, 1, 3, 0, 3]).map(|(start, copies)| repeats.first_byte(start, copies));
    let expected = [Some(0), Some(0), Some(0), Some(1), Some(3), Some(5), Some(5), None, Some(8)];
    assert_eq!(Vec::from_iter(firsts), expected);
}
