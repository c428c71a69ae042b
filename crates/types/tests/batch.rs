use tidewater_types::batch::Routed;
use tidewater_types::*;

#[test]
fn splitting_a_body_agrees_with_decoding_it() {
    let order = Order {
        account: AccountId(1),
        market: MarketId(2),
        side: Side::Sell,
        time_in_force: TimeInForce::PostOnly,
        reduce_only: false,
        self_trade: Default::default(),
        price: Price(3),
        size: Size(4),
    };
    let old = Key::new(5, 6);
    for action in [
        Action::Place(order),
        Action::Cancel { order: old },
        Action::Replace { old, order },
        Action::Prices(vec![(MarketId(1), Price(2)); 3]),
    ] {
        let entry = Entry { sender: SenderId(7), key: Key::new(8, 9), action };
        let one = codec::encode(&Routed { gateway: GatewayId(10), entry });
        let two = one.repeat(2);
        let mut rest = &two[..two.len() - 1];
        assert_eq!(Routed::split_off(&mut rest), Some((Key::new(8, 9), &one[..])));
        assert_eq!(Routed::split_off(&mut rest), None);
    }
}
