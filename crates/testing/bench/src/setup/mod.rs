//! Makes a workload's markets, holders, accounts, grants and positions, all by ordinary transactions.

mod positions;

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_client::{Client, Failure, Options, Sender};
use tidewater_config::keys;
use tidewater_types::action::Operation;
use tidewater_types::risk::Control;
use tidewater_types::venue::{Identity, MarketSpec, Policy};
use tidewater_types::{
    AccountId, Action, Effect, HolderId, MarketId, Money, Outcome, PublicKey, Rejection, SenderId, Shard,
    Size,
};
use tidewater_workload::{Member, OPENING_PRICE, Population, Role};

use crate::roster::{Roster, Secret, Signer};
use crate::site::{Site, log_in};

/// With these, a lot at the opening price is worth one unit of the quote currency.
const TICK_MICROS: u64 = 1_000;
const LOT_MICROS: u64 = 10_000;
const TAKER_FEE_PPM: i32 = 300;
/// More than any workload's orders can use.
const AMPLE_DEPOSIT: Money = Money(1_000_000_000_000 * 1_000_000);
/// Messages in flight on one connection, or senders that share one.
const BATCH: usize = 4096;
const CONNECTIONS: usize = 16;
const MOST_OUTAGES: u32 = 10;

/// Also saves the roster in the cluster's folder.
pub fn run(site: &Arc<Site>, population: &Population) -> Result<Roster> {
    let roster = tokio::runtime::Runtime::new()?.block_on(populate(site, population))?;
    roster.save(site, &population.workload)?;
    Ok(roster)
}

async fn populate(site: &Arc<Site>, population: &Population) -> Result<Roster> {
    let options = Options { window: 8 * BATCH, ..site.options(site.gateways()) };
    let operator = log_in(options, site.operator_key()?).await?;
    let (secret, outages) = (Secret(rand::random()), AtomicU32::new(0));
    let mut setup = Setup { site, population, operator, secret, keys_made: 0, outages };
    // An earlier run on this venue may have left a low capacity. The conductor sets this run's.
    setup.operate([Operation::SetCapacity { per_second: Policy::default().capacity }]).await?;
    let markets = setup.list_markets().await.context("listing markets")?;
    let (house, mut senders, owners) = setup.onboard_everyone().await.context("onboarding")?;
    let (accounts, house_account) = setup.open_accounts(&owners, house).await.context("opening accounts")?;
    setup.mint(&mut senders).await.context("minting agents")?;
    let accounts = accounts.into_iter().zip(owners).collect();
    let roster = Roster { secret: setup.secret, house, markets, senders, accounts };
    setup.grant(&roster).await.context("granting")?;
    // The venue may just have been restarted, or have stalled under this set-up.
    setup.reopen().await.context("ending the reopening")?;
    positions::open(&setup, &roster, house_account).await.context("opening leveraged positions")?;
    Ok(roster)
}

struct Setup<'a> {
    site: &'a Arc<Site>,
    population: &'a Population,
    operator: Sender,
    secret: Secret,
    keys_made: u32,
    outages: AtomicU32,
}

impl Setup<'_> {
    async fn list_markets(&self) -> Result<Vec<MarketId>> {
        let listed = self.operator.markets().await?.len();
        let specs =
            (listed..listed + usize::from(self.population.workload.venue.markets)).map(|number| MarketSpec {
                symbol: format!("BENCH{number}"),
                tick_micros: TICK_MICROS,
                lot_micros: LOT_MICROS,
                min_size: Size(1),
                band_bps: 5_000,
                // Above a workload's 20, so that the most leveraged account can still place small orders.
                max_leverage: 25,
                maker_fee_ppm: 100,
                taker_fee_ppm: TAKER_FEE_PPM,
                price: OPENING_PRICE,
            });
        let effects = self.operate(specs.map(Operation::ListMarket)).await?;
        extract(effects, |effect| if let Effect::Listed { market } = effect { Some(market) } else { None })
    }

    /// Returns the house, each sender's own key, and the owner of each account.
    async fn onboard_everyone(&mut self) -> Result<(Signer, Vec<Vec<Signer>>, Vec<Signer>)> {
        let population = self.population;
        let delegated = |member: &Member| population.group(*member).role == Role::Agent;
        let investors: usize =
            population.members().filter(delegated).map(|agent| population.accounts(agent).len()).sum();
        let mut investors = self.onboard(1 + investors, 1, None).await?;
        let house = investors.remove(0);
        let (mut senders, mut owners, mut investors) = (Vec::new(), Vec::new(), investors.into_iter());
        for group in &population.workload.groups {
            for sender in self.onboard(group.senders as usize, group.weight, group.shard).await? {
                senders.push(vec![sender]);
                match group.role {
                    Role::Agent => owners.extend(investors.by_ref().take(group.accounts_each as usize)),
                    Role::Owner => owners.extend((0..group.accounts_each).map(|_| sender)),
                }
            }
        }
        Ok((house, senders, owners))
    }

    /// The engine numbers holders, so the only way to fill one shard is to pass over the others.
    async fn onboard(&mut self, wanted: usize, weight: u32, shard: Option<Shard>) -> Result<Vec<Signer>> {
        let shards = self.site.file.wanted_shards();
        if let Some(shard) = shard.filter(|shard| shard.0 >= shards) {
            bail!("the workload names shard {shard}, and this cluster has {shards}");
        }
        let mut holders = Vec::new();
        while holders.len() < wanted {
            let missing = (wanted - holders.len()) * if shard.is_some() { usize::from(shards) } else { 1 };
            let keys = self.new_keys(missing).await?;
            let operations = keys.iter().map(|&(_, public_key)| Operation::Onboard { public_key, weight });
            let senders = extract(self.operate(operations).await?, registered)?;
            let signers = keys.iter().zip(senders).map(|(&(number, _), sender)| Signer {
                number,
                identity: Identity { sender, holder: HolderId(sender.0) },
            });
            holders.extend(
                signers.filter(|it| shard.is_none_or(|shard| it.identity.holder.shard(shards) == shard)),
            );
        }
        holders.truncate(wanted);
        Ok(holders)
    }

    async fn new_keys(&mut self, count: usize) -> Result<Vec<(u32, PublicKey)>> {
        let (secret, first) = (self.secret, self.keys_made);
        self.keys_made += count as u32;
        let end = self.keys_made;
        let parts = (first..end).step_by(BATCH).map(|start| {
            let numbers = start..end.min(start + BATCH as u32);
            tokio::spawn(async move {
                numbers.map(|number| (number, keys::public(&secret.key(number)))).collect()
            })
        });
        let parts: Vec<Vec<_>> = try_join_all(parts).await?;
        Ok(parts.concat())
    }

    /// Returns the groups' accounts, and one more for the house to trade on.
    async fn open_accounts(&self, owners: &[Signer], house: Signer) -> Result<(Vec<AccountId>, AccountId)> {
        let population = self.population;
        let deposits = population.members().flat_map(|member| {
            let deposit = positions::deposit(population.group(member)).unwrap_or(AMPLE_DEPOSIT);
            population.accounts(member).map(move |_| deposit)
        });
        let idle = population.workload.venue.accounts as usize - owners.len();
        let wanted =
            owners.iter().copied().zip(deposits).chain(std::iter::repeat_n((house, AMPLE_DEPOSIT), idle + 1));
        let operations =
            wanted.map(|(owner, deposit)| Operation::OpenAccount { owner: owner.identity.sender, deposit });
        let opened = |effect| if let Effect::Opened { account } = effect { Some(account) } else { None };
        let mut accounts = extract(self.operate(operations).await?, opened)?;
        let house_account = accounts[accounts.len() - 1];
        accounts.truncate(owners.len());
        Ok((accounts, house_account))
    }

    async fn mint(&mut self, senders: &mut [Vec<Signer>]) -> Result<()> {
        let population = self.population;
        let minters: Vec<Member> =
            population.members().filter(|it| population.group(*it).minted_agents > 0).collect();
        let wanted = |&member: &Member| population.group(member).minted_agents as usize;
        let keys = self.new_keys(minters.iter().map(wanted).sum()).await?;
        let mut unused = keys.iter();
        let tasks = minters.iter().map(|member| {
            let minter = senders[population.number(*member) as usize][0];
            let mint = |&(number, _): &_| keys::mint(&self.secret.key(number), minter.identity.sender);
            (minter, unused.by_ref().take(wanted(member)).map(mint).collect())
        });
        let agents = extract(self.act(tasks.collect()).await?, registered)?;
        let mut minted = keys.iter().zip(agents);
        for member in &minters {
            let own = &mut senders[population.number(*member) as usize];
            let holder = own[0].identity.holder;
            let signer = |(&(number, _), sender)| Signer { number, identity: Identity { sender, holder } };
            own.extend(minted.by_ref().take(wanted(member)).map(signer));
        }
        Ok(())
    }

    async fn grant(&self, roster: &Roster) -> Result<()> {
        let mut tasks: Vec<(Signer, Vec<Action>)> = Vec::new();
        for (member, keys) in self.population.members().zip(&roster.senders) {
            let agents = if self.population.group(member).role == Role::Agent { keys } else { &keys[1..] };
            for place in self.population.accounts(member).filter(|_| !agents.is_empty()) {
                let (account, owner) = roster.accounts[place as usize];
                let grant = |agent: &Signer| Action::Grant {
                    account,
                    agent: agent.identity.sender,
                    markets: Vec::new(),
                    expires: None,
                };
                tasks.push((owner, agents.iter().map(grant).collect()));
            }
        }
        self.act(tasks).await.map(drop)
    }

    /// An outage overrules all that was said before it began, so this is said again after one.
    async fn reopen(&self) -> Result<Effect> {
        let reopen = Action::Operate(Box::new(Operation::Control(Control::Reopen { in_ms: 0 })));
        loop {
            match self.operator.execute(reopen.clone()).await {
                Ok(outcome) if outcome.effect == Effect::Rejected(Rejection::Superseded) => {
                    self.note_outage()?
                }
                fate => return succeeded(fate),
            }
        }
    }

    fn note_outage(&self) -> Result<()> {
        let count = self.outages.fetch_add(1, Ordering::Relaxed) + 1;
        writeln!(io::stderr(), "The venue had an outage during the set-up, which ends the reopening.").ok();
        ensure!(count <= MOST_OUTAGES, "the venue has had {count} outages during the set-up");
        Ok(())
    }

    async fn operate(&self, operations: impl IntoIterator<Item = Operation>) -> Result<Vec<Effect>> {
        let actions = operations.into_iter().map(|operation| Action::Operate(Box::new(operation)));
        self.operator.execute_all(actions).await.into_iter().map(succeeded).collect()
    }

    /// As [`Self::attempt`], but none may be rejected.
    async fn act(&self, tasks: Vec<(Signer, Vec<Action>)>) -> Result<Vec<Effect>> {
        self.attempt(tasks).await?.into_iter().map(accepted).collect()
    }

    /// Logs each signer in and runs its actions. Returns all of the effects in order.
    async fn attempt(&self, tasks: Vec<(Signer, Vec<Action>)>) -> Result<Vec<Effect>> {
        let connections = tasks.chunks(BATCH).enumerate().map(|(turn, tasks)| {
            let (options, secret, tasks) =
                (self.site.options(self.site.gateways_from(turn)), self.secret, tasks.to_vec());
            async move { tokio::spawn(act_on_one_connection(options, secret, tasks)).await? }
        });
        stream::iter(connections).buffered(CONNECTIONS).try_concat().await
    }
}

async fn act_on_one_connection(
    options: Options,
    secret: Secret,
    tasks: Vec<(Signer, Vec<Action>)>,
) -> Result<Vec<Effect>> {
    let client = Client::connect(options).await?;
    let tasks = tasks.into_iter().map(|(signer, actions)| {
        let client = client.clone();
        async move {
            let sender = client.login(secret.key(signer.number)).await?;
            // Unlike `execute_all`, this gives each action its full time, however long the list is.
            let sent: Vec<_> = stream::iter(actions).then(|action| sender.submit(action)).collect().await;
            stream::iter(sent)
                .then(async |pending| anyhow::Ok(pending.await?.effect))
                .try_collect::<Vec<_>>()
                .await
        }
    });
    stream::iter(tasks).buffered(BATCH / 4).try_concat().await
}

pub(crate) fn succeeded(fate: Result<Outcome, Failure>) -> Result<Effect> {
    accepted(fate?.effect)
}

fn accepted(effect: Effect) -> Result<Effect> {
    match effect {
        Effect::Rejected(rejection) => bail!("rejected: {rejection}"),
        effect => Ok(effect),
    }
}

fn registered(effect: Effect) -> Option<SenderId> {
    if let Effect::Registered { sender } = effect { Some(sender) } else { None }
}

fn extract<T>(effects: Vec<Effect>, part: impl Fn(Effect) -> Option<T>) -> Result<Vec<T>> {
    effects
        .into_iter()
        .map(|effect| part(effect).ok_or_else(|| anyhow!("unexpected outcome {effect:?}")))
        .collect()
}
