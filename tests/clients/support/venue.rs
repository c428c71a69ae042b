//! Seven replicas on loopback, with the first market and the traders of `tidewater up`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use futures_util::future::join_all;
use tempfile::TempDir;
use tidewater_client::{Client, Options, Sender, SigningKey};
use tidewater_cluster::{Disk, LocalCluster, Target};
use tidewater_config::keys;
use tidewater_types::action::Operation;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{AccountId, Action, Effect, MarketId, Money, Order, Price, Side, Size, TimeInForce};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::calm::{OUTLAST_STALLS, keep_clear_of_the_hour, set_calm};
use super::room::{Room, room_for_a_venue};

pub const ALICE: AccountId = AccountId(0);
pub const BOB: AccountId = AccountId(1);
/// BTC-PERP's price. Its tick is 1 and its lot is 0.001.
pub const MARK: u32 = 50_000;

const PATIENCE: Duration = Duration::from_secs(120);

pub struct Venue {
    pub operator: Sender,
    /// What the oracle repeats.
    prices: watch::Sender<BTreeMap<MarketId, Price>>,
    _oracle: JoinSet<()>,
    pub cluster: LocalCluster,
    folder: TempDir,
    _turn: Room,
}

impl Venue {
    pub async fn start() -> Self {
        Self::start_with(Default::default()).await
    }

    /// One that calls a pause of a second an outage, and sizes its shares by that, as any real one does. The others outlast 30 s.
    pub async fn start_for_faults() -> Self {
        Self::start_as_given(Default::default()).await
    }

    pub async fn start_with(options: tidewater_cluster::Options) -> Self {
        let variables = [&[OUTLAST_STALLS], &options.variables[..]].concat();
        Self::start_as_given(tidewater_cluster::Options { variables, ..options }).await
    }

    pub async fn start_as_given(options: tidewater_cluster::Options) -> Self {
        let (turn, folder) = (room_for_a_venue(), tempfile::tempdir().unwrap());
        let executable = options.executable.or(Some(env!("CARGO_BIN_EXE_tidewater").into()));
        let options = tidewater_cluster::Options { executable, ..options };
        set_calm(folder.path(), options.variables.contains(&OUTLAST_STALLS));
        keep_clear_of_the_hour();
        let cluster = LocalCluster::start(folder.path(), &options).unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
        let (operator, oracle) = (login(&cluster, "operator", 6).await, login(&cluster, "oracle", 6).await);
        let (prices, repeated) = watch::channel(BTreeMap::from([(MarketId(0), Price(MARK))]));
        let next_prices = move || Action::Prices(repeated.borrow().clone().into_iter().collect());
        let mut venue = Self { operator, prices, _oracle: JoinSet::new(), cluster, folder, _turn: turn };

        venue.operate(Operation::ListMarket(Self::market("BTC-PERP"))).await;
        oracle.execute(next_prices()).await.unwrap();
        for name in ["alice", "bob", "agent"] {
            let key = keys::read_or_generate(&venue.cluster.file().folder.sender_key(name)).unwrap();
            let onboard = Operation::Onboard { public_key: keys::public(&key), weight: 1 };
            let Effect::Registered { sender: owner } = venue.operate(onboard).await else { panic!("{name}") };
            if name != "agent" {
                venue.operate(Operation::OpenAccount { owner, deposit: Money(10i128.pow(15)) }).await;
            }
        }
        // The agent was registered last, so a gateway that lets it in knows all of the above.
        join_all((0..7).map(|gateway| venue.login("agent", gateway))).await;
        venue._oracle.spawn(async move {
            loop {
                // The key is made first, so a price that is no longer repeated overtakes no later one.
                oracle.resubmit(oracle.client().fresh_key(), next_prices()).await;
                tokio::time::sleep(Duration::from_secs(2)).await;
            }
        });
        venue
    }

    /// Has the oracle repeat `price` for the test's own market, which would go stale in 30 s, or stop that.
    pub fn keep_priced(&self, market: MarketId, price: Option<Price>) {
        self.prices.send_modify(|prices| {
            prices.remove(&market);
            prices.extend(price.map(|price| (market, price)));
        });
    }

    /// Restarts every node as [`Self::start_for_faults`] has them, for a test whose set-up takes liquidity.
    pub fn restart_for_faults(&self) {
        self.cluster.stop(Target::All, PATIENCE).unwrap();
        self.cluster.unset_variable(OUTLAST_STALLS.0);
        set_calm(self.path(), false);
        self.cluster.restart(Target::All, Disk::Kept).unwrap();
        self.cluster.wait_ready(PATIENCE).unwrap();
    }

    pub fn market(symbol: &str) -> MarketSpec {
        MarketSpec {
            symbol: symbol.into(),
            tick_micros: 1_000_000,
            lot_micros: 1_000,
            min_size: Size(1),
            band_bps: 1_000,
            max_leverage: 20,
            maker_fee_ppm: 100,
            taker_fee_ppm: 400,
            price: Price(MARK),
        }
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn key(&self, name: &str) -> SigningKey {
        keys::read(&self.cluster.file().folder.sender_key(name)).unwrap()
    }

    /// A client of its own, which tries `gateway` first.
    pub async fn login(&self, name: &str, gateway: usize) -> Sender {
        login(&self.cluster, name, gateway).await
    }

    pub async fn operate(&self, operation: Operation) -> Effect {
        let effect = self.operator.execute(Action::Operate(Box::new(operation))).await.unwrap().effect;
        assert!(!matches!(effect, Effect::Rejected(_)), "{effect:?}");
        effect
    }
}

async fn login(cluster: &LocalCluster, name: &str, gateway: usize) -> Sender {
    let mut options =
        Options { patience: Duration::from_secs(60), ..Options::from_cluster(cluster.file()).unwrap() };
    options.gateways.rotate_left(gateway);
    options.preferred = options.gateways.len();
    let key = keys::read(&cluster.file().folder.sender_key(name)).unwrap();
    Client::connect(options).await.unwrap().login(key).await.unwrap()
}

/// Makes that sender's reads reflect all that has run, since they reflect its own outcomes.
pub async fn catch_up(sender: &Sender) {
    sender.execute(Action::DeadMan { at: None }).await.unwrap();
}

/// One lot of BTC-PERP.
pub fn order(account: AccountId, side: Side, price: u32, time_in_force: TimeInForce) -> Action {
    Action::Place(Order {
        account,
        market: MarketId(0),
        side,
        time_in_force,
        reduce_only: false,
        self_trade: Default::default(),
        price: Price(price),
        size: Size(1),
    })
}
