//! Answers "my cancel was sent before that fill": lays the cancel, its order and the takes side by side.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::Result;
use futures_util::TryStreamExt;
use serde::Serialize;
use serde_json::json;
use tidewater_client::Error;
use tidewater_cluster::status;
use tidewater_json::{self as json, KeyCertificate};
use tidewater_node::ThrottleQuery;
use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::block::{Block, Record};
use tidewater_types::query::past::{PastAnswer, PastQuery};
use tidewater_types::query::{Answer, Query};
use tidewater_types::units::Catalog;
use tidewater_types::{Action, Class, HolderId, Key, Outcome, SenderId};

use super::past::{self, Ran};
use crate::commands::table::{facts, print};
use crate::commands::trade::history::utc;
use crate::commands::trade::session::{Session, explain};

/// Fills are looked for from this long before a cancel was made.
const FILLS_BEFORE_MS: u64 = 1_000;
const PATIENCE: Duration = Duration::from_secs(2);
const MOST_MESSAGES: usize = 32;

#[derive(Serialize)]
struct Story {
    key: json::Key,
    /// By the sender's clock. All other times are the venue's.
    made: String,
    #[serde(flatten)]
    end: End,
}

#[derive(Serialize)]
#[serde(untagged)]
enum End {
    Ran {
        sender: SenderId,
        holder: Option<HolderId>,
        action: Option<Box<json::Action>>,
        /// `None` for a block from before the venue kept stamps and certificates.
        arrival: Option<Box<KeyCertificate>>,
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
    let (catalog, mut wanted, mut stories) =
        (session.catalog().await?, VecDeque::from(keys), Vec::<Story>::new());
    while let Some(key) = wanted.pop_front().filter(|_| stories.len() < MOST_MESSAGES) {
        if stories.iter().any(|story| story.key.0 == key) {
            continue;
        }
        let end = match past::find(session, key).await? {
            Ok(ran) => {
                if let Action::Cancel { order } | Action::Replace { old: order, .. } = ran.entry.action {
                    wanted.push_back(order);
                    wanted.extend(takers(session, order, &ran).await?);
                }
                describe(session, &ran, &catalog).await?
            }
            Err(fate) => End::NotFound { fate: json::Fate::describe(fate, &catalog)? },
        };
        stories.push(Story { key: json::Key(key), made: utc(key.created()), end });
    }
    if session.venue.json { Ok(print(json!(stories))?) } else { stories.iter().try_for_each(show) }
}

/// The keys that filled `order` while `cancel` was on its way.
async fn takers(session: &Session, order: Key, cancel: &Ran) -> Result<Vec<Key>> {
    let last = cancel.header.height;
    let first =
        past::first_from(session, cancel.entry.key.created().saturating_sub(FILLS_BEFORE_MS), last).await?;
    let (mut blocks, mut keys) = (Box::pin(past::blocks(session, first..=last.number(), last)), Vec::new());
    while let Some(block) = blocks.try_next().await? {
        for record in block.iter().flat_map(Block::records) {
            if let Record::Fill(fill) = record?
                && fill.maker.order.is_some_and(|maker| maker.key == order)
            {
                keys.extend(fill.taker.order.map(|taker| taker.key));
            }
        }
    }
    Ok(keys)
}

async fn describe(session: &Session, Ran { entry, effect, header }: &Ran, catalog: &Catalog) -> Result<End> {
    let holder = match session.admin(AdminQuery::Sender { sender: entry.sender }).await? {
        Some(AdminAnswer::Sender(view)) => Some(view.identity.holder),
        _ => None,
    };
    let query = PastQuery::Certificate { sender: Some(entry.sender), key: entry.key };
    let arrival = match session.sender.query(Query::Past(query)).await {
        Ok(Answer::Past(PastAnswer::Certificate(certificate))) => {
            Some(Box::new(KeyCertificate::from(&certificate)))
        }
        Ok(_) | Err(Error::Query(_)) => None,
        Err(error) => return Err(error.into()),
    };
    // Earlier copies of the key may have been throttled.
    let to_ms = arrival.as_ref().map_or(header.time, |it| it.stamp_ms);
    let from_ms = entry.key.created().min(to_ms);
    Ok(End::Ran {
        arrival,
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
    for answer in status::throttles(&session.cluster, query, PATIENCE) {
        let answer = answer.unwrap_or_default();
        complete &= answer.complete;
        answer
            .refused_per_s
            .into_iter()
            .for_each(|(class, copies)| *refused.entry(class).or_default() += copies);
    }
    (complete || !refused.is_empty()).then(|| refused.into_iter().collect())
}

fn show(Story { key, made, end }: &Story) -> Result<()> {
    let (key, made) = (key.0, format!("{made}, by its sender's clock"));
    match end {
        End::Ran { sender, holder, action, arrival, sealed, throttled, outcome } => facts(&[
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
                    None => "not known: a worker does not answer, or does not remember that time in full"
                        .to_owned(),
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
    Ok(print("")?)
}
