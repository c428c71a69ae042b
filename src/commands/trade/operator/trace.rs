//! Answers "my cancel was sent before that fill": lays the cancel, its order and the takes side by side.

pub mod races;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tidewater_client::Error;
use tidewater_cluster::status;
use tidewater_json::{self as json, KeyCertificate};
use tidewater_node::ThrottleQuery;
use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::block::OrderRef;
use tidewater_types::orders::{Predecessor, QuoteSlot};
use tidewater_types::query::past::{PastAnswer, PastQuery};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::seal::Rules;
use tidewater_types::units::Catalog;
use tidewater_types::{Class, Fate, HolderId, Key, NodeId, Outcome, ReplicaId, SenderId};

use super::past::{self, Ran};
use super::{order_trail, reach};
use crate::commands::table::{facts, print};
use crate::commands::trade::history::utc;
use crate::commands::trade::session::{Session, explain};

const PATIENCE: Duration = Duration::from_secs(2);

/// A gateway records no stall that is shorter.
const UNSEEN_MS: u16 = 30;
const UNRECORDED: &str = "Time behind its connection's earlier messages is not recorded.";

#[derive(Clone, Serialize)]
struct Story {
    key: json::Key,
    /// By the sender's clock. All other times are the venue's. A quote's key has no time.
    made: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    notes: Vec<String>,
    #[serde(flatten)]
    end: End,
}

impl Story {
    fn sender(&self) -> Option<SenderId> {
        if let End::Ran { sender, .. } = self.end { Some(sender) } else { None }
    }
}

#[derive(Clone, Serialize)]
#[serde(untagged)]
enum End {
    Ran {
        sender: SenderId,
        holder: Option<HolderId>,
        action: Option<Box<json::Action>>,
        /// `None` for a block from before the venue kept stamps and certificates.
        arrival: Option<Box<KeyCertificate>>,
        /// For how long before that stamp it may have lain unread, at a gateway or a worker that had stalled. `None` if
        /// the venue cannot tell.
        stalled_ms: Option<u16>,
        sealed: String,
        /// Whether its holder was throttled between its making and its arrival. `None` if the workers cannot tell.
        throttled: Option<Vec<(Class, u32)>>,
        outcome: json::Outcome,
    },
    NotFound {
        fate: json::Fate,
    },
}

pub async fn run(session: &Session, keys: Vec<Key>) -> Result<()> {
    let mut tracer = Tracer::new(session).await?;
    for key in keys {
        let (found, otherwise) = match QuoteSlot::of(key) {
            // It is found only by way of a cancel that names it.
            Some(_) => (Vec::new(), Fate::TooOld),
            None => past::find_all(session, key).await?,
        };
        if found.is_empty() {
            tracer.tell(key, Err(&otherwise)).await?;
        }
        for ran in found {
            tracer.tell(key, Ok(&ran)).await?;
            for order in order_trail::named_orders(&ran.entry) {
                tracer.follow(order, &ran).await?;
            }
            let reached = reach::orders(session, &ran).await?;
            tracer.tell(key, Ok(&ran)).await?.notes.extend(reached.notes);
            for order in reached.orders {
                tracer.follow(order, &ran).await?;
            }
        }
    }
    if session.venue.json {
        Ok(print(json!(tracer.stories))?)
    } else {
        tracer.stories.iter().try_for_each(show)
    }
}

/// Until rules 6 run, a gateway may be of release 0.5.0, which would close the connection that asked.
fn tells_stalls(session: &Session) -> bool {
    let primaries = Vec::from_iter(ReplicaId::all().map(NodeId::Primary));
    let mut reports = status::fetch(&session.cluster, &primaries, crate::commands::patience(PATIENCE))
        .into_iter()
        .flatten()
        .flatten();
    reports.any(|it| status::metric(&it, "rules") >= Some(Rules::V6.0.into()))
}

struct Tracer<'a> {
    session: &'a Session,
    catalog: Catalog,
    tells_stalls: bool,
    stories: Vec<Story>,
}

impl<'a> Tracer<'a> {
    async fn new(session: &'a Session) -> Result<Self> {
        let (catalog, tells_stalls) = (session.catalog().await?, tells_stalls(session));
        Ok(Self { session, catalog, tells_stalls, stories: Vec::new() })
    }

    /// The story of one sender's `key`, which is added unless it has been told.
    async fn tell(&mut self, key: Key, found: Result<&Ran, &Fate>) -> Result<&mut Story> {
        let sender = found.ok().map(|ran| ran.entry.sender);
        if let Some(place) =
            self.stories.iter().position(|story| story.key.0 == key && story.sender() == sender)
        {
            return Ok(&mut self.stories[place]);
        }
        let mut notes = Vec::new();
        if QuoteSlot::of(key).is_some() {
            notes.push(match found {
                Ok(ran) => format!("It is an order of the mass quote {}.", ran.entry.key),
                Err(_) => {
                    "It names an order of a mass quote, which was not found. Trace that message's own key."
                        .into()
                }
            });
        }
        let end = match found {
            Ok(ran) => describe(self, ran).await?,
            Err(fate) => End::NotFound { fate: json::Fate::describe(*fate, &self.catalog)? },
        };
        let made = found.map_or(key, |ran| ran.entry.key).created();
        self.stories.push(Story { key: json::Key(key), made: (made > 0).then(|| utc(made)), notes, end });
        Ok(self.stories.last_mut().expect("one was added"))
    }

    /// Adds the stories of an order that `cancel` names, and of those that it amends, whose fills count as its own.
    async fn follow(&mut self, order: OrderRef, cancel: &Ran) -> Result<()> {
        // Amendments that were rejected may name each other.
        let mut seen = vec![order];
        let mut next = self.tell_order(order, cancel).await?;
        while let Some(placed) = next
            && let Some(Predecessor::Amend(key)) = placed.entry.action.predecessor()
            && let order = (OrderRef { sender: placed.entry.sender, key })
            && !seen.contains(&order)
        {
            seen.push(order);
            next = self.tell_order(order, &placed).await?;
        }
        Ok(())
    }

    /// Adds the stories of `order` and of all that filled it until `cancel`. Returns the message that placed it.
    async fn tell_order(&mut self, order: OrderRef, cancel: &Ran) -> Result<Option<Ran>> {
        let (session, placed) = (self.session, order_trail::placing(self.session, order, cancel).await?);
        let story = self.tell(order.key, placed.as_ref()).await?;
        let Ok(placed) = placed else { return Ok(None) };
        let takes = order_trail::takes(session, order.key, &placed, cancel.header.height).await?;
        story
            .notes
            .extend(takes.liquidations.iter().map(|it| format!("A liquidation filled it in block {it}.")));
        story.notes.extend(
            takes.incomplete.then(|| "Some blocks are not kept, so takes may be missing.".to_owned()),
        );
        for take in takes.orders {
            self.tell(take.key, past::find(session, take).await?.as_ref()).await?;
        }
        Ok(Some(placed))
    }
}

async fn describe(tracer: &Tracer<'_>, Ran { entry, effect, header }: &Ran) -> Result<End> {
    let (session, catalog) = (tracer.session, &tracer.catalog);
    let holder = match session.admin(AdminQuery::Sender { sender: entry.sender }).await? {
        Some(AdminAnswer::Sender(view)) => Some(view.identity.holder),
        _ => None,
    };
    let (sender, key) = (Some(entry.sender), entry.key);
    let query = match tracer.tells_stalls {
        true => PastQuery::FullCertificate { sender, key },
        false => PastQuery::Certificate { sender, key },
    };
    let (certificate, stalled_ms) = match session.sender.query(Query::Past(query)).await {
        Ok(Answer::Past(PastAnswer::FullCertificate { certificate, waited_ms })) => {
            (Some(certificate), waited_ms)
        }
        Ok(Answer::Past(PastAnswer::Certificate(certificate))) => (Some(certificate), None),
        Ok(_) => (None, None),
        Err(Error::Query(error)) if error != QueryError::Unavailable => (None, None),
        Err(error) => return Err(error.into()),
    };
    let arrival = certificate.map(|it| Box::new(KeyCertificate::from(&it)));
    // Earlier copies of the key may have been throttled.
    let to_ms = arrival.as_ref().map_or(header.time, |it| it.stamp_ms);
    let from_ms = entry.key.created().min(to_ms);
    Ok(End::Ran {
        arrival,
        stalled_ms,
        sender: entry.sender,
        holder,
        action: json::Action::describe(&entry.action, catalog).ok().map(Box::new),
        sealed: utc(header.time),
        throttled: holder.and_then(|holder| throttled(session, ThrottleQuery { holder, from_ms, to_ms })),
        outcome: json::Outcome::describe(Outcome { height: header.height, effect: *effect }, catalog)?,
    })
}

/// The copies a second that workers refused the holder, by class.
fn throttled(session: &Session, query: ThrottleQuery) -> Option<Vec<(Class, u32)>> {
    // Workers do not know about the last moments yet.
    let known_in_ms = (query.to_ms + ThrottleQuery::DELAY_MS)
        .saturating_sub(jiff::Timestamp::now().as_millisecond() as u64);
    std::thread::sleep(Duration::from_millis(known_in_ms.min(2 * ThrottleQuery::DELAY_MS)));
    let (mut refused, mut complete) = (BTreeMap::new(), true);
    let (cluster, most_shards) = (&session.cluster, session.cluster.most_shards_ever());
    for answer in status::throttles(cluster, query, crate::commands::patience(PATIENCE)) {
        let answer = answer.unwrap_or_default();
        // A worker that was removed has taken its memory with it.
        complete &= answer.complete && answer.shards.unwrap_or(most_shards) <= cluster.shards;
        answer
            .refused_per_s
            .into_iter()
            .for_each(|(class, copies)| *refused.entry(class).or_default() += copies);
    }
    (complete || !refused.is_empty())
        .then(|| refused.into_iter().map(|(class, copies): (_, u32)| (class, copies.max(1))).collect())
}

fn show(Story { key, made, notes, end }: &Story) -> Result<()> {
    let (key, made) =
        (key.0, made.as_ref().map_or("not known".into(), |made| format!("{made}, by its sender's clock")));
    match end {
        End::Ran { sender, holder, action, arrival, stalled_ms, sealed, throttled, outcome } => facts(&[
            ("key", &key),
            ("action", &json!(action)),
            ("sender", &format!("{sender}, of holder {}", json!(holder))),
            ("made", &made),
            (
                "arrived",
                &arrival.as_ref().map_or("not kept".into(), |it| {
                    format!("{} at gateway {}", utc(it.stamp_ms), it.gateway)
                }),
            ),
            (
                "held up",
                &match arrival.as_ref().zip(*stalled_ms) {
                    None => "not known, so the venue may have had it earlier".to_owned(),
                    Some((_, 0)) => format!("no stall of over {UNSEEN_MS} ms. {UNRECORDED}"),
                    Some((it, stalled_ms)) => format!(
                        "yes: it lay unread for up to {stalled_ms} ms while its gateway or worker stalled, so it may have \
                         arrived at {}",
                        utc(it.stamp_ms.saturating_sub(stalled_ms.into()))
                    ),
                },
            ),
            (
                "certificate",
                &arrival.as_ref().map_or("not kept".into(), |it| {
                    let (batch, it) = (it.batch, &it.certificate);
                    format!(
                        "batch {batch} of {}'s lane {}, on the disks of replicas {:?}",
                        it.worker, it.lane, it.replicas
                    )
                }),
            ),
            ("block", &format!("{}, sealed {sealed}", outcome.height)),
            (
                "throttled",
                &match throttled.as_deref() {
                    None => {
                        "not known: a worker is gone, does not answer, or does not remember that time in full"
                            .to_owned()
                    }
                    Some([]) => "no".to_owned(),
                    Some(classes) => {
                        let each = classes
                            .iter()
                            .map(|(class, refused)| format!("{refused} a second in {}", class.name()));
                        format!("yes: {}", each.collect::<Vec<_>>().join(", "))
                    }
                },
            ),
            ("outcome", &explain(&outcome.effect)),
        ]),
        End::NotFound { fate } => facts(&[("key", &key), ("made", &made), ("fate", &json!(fate)["type"])]),
    }?;
    notes.iter().try_for_each(print)?;
    Ok(print("")?)
}
