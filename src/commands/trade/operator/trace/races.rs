//! `trace --account`: an account's messages around a time, and each late cancel beside the take that beat it.

use std::ops::RangeInclusive;

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tidewater_json as json;
use tidewater_types::{AccountId, UnixMillis};

use super::{End, Story, Tracer, UNRECORDED, UNSEEN_MS};
use crate::commands::table::{print, table};
use crate::commands::trade::history::utc;
use crate::commands::trade::operator::past;
use crate::commands::trade::operator::timeline::{self, Event, LateCancel};
use crate::commands::trade::session::{Session, explain};

#[derive(Serialize)]
struct Race {
    order: json::Key,
    cancel: Story,
    take: Story,
    verdict: String,
}

pub async fn run(session: &Session, account: AccountId, times: RangeInclusive<UnixMillis>) -> Result<()> {
    let mut tracer = Tracer::new(session).await?;
    let timeline = timeline::read(session, &tracer.catalog, account, times.clone()).await?;
    let (events, mut races) = (timeline.events.in_order(), Vec::new());
    for LateCancel { cancel, order, take } in timeline.late_cancels.in_order() {
        let cancel = tracer.tell(cancel.entry.key, Ok(&cancel)).await?.clone();
        let take = tracer.tell(take.key, past::find(session, take).await?.as_ref()).await?.clone();
        races.push(Race { order: json::Key(order.key), verdict: verdict(&cancel, &take), cancel, take });
    }
    if session.venue.json {
        return Ok(print(json!({ "events": events, "late_cancels": races, "notes": timeline.notes }))?);
    }
    let (from, to) = (utc(*times.start()), utc(*times.end()));
    if events.is_empty() {
        print(format_args!("Nothing ran on account {account} from {from} to {to}."))?;
    } else {
        let row = |Event { height, sealed, sender, key, what }| {
            let (sender, key) = (sender.map(|it| it.to_string()), key.map(|it| it.0.to_string()));
            [height.to_string(), sealed, sender.unwrap_or("-".into()), key.unwrap_or("-".into()), what]
        };
        table(["block", "sealed", "sender", "key", "what"], events.into_iter().map(row))?;
    }
    races.iter().try_for_each(show)?;
    Ok(timeline.notes.iter().try_for_each(print)?)
}

/// Its stamp, and for how long before that it may have lain unread.
fn arrival(story: &Story) -> Option<(UnixMillis, Option<u16>)> {
    let End::Ran { arrival: Some(arrival), stalled_ms, .. } = &story.end else { return None };
    Some((arrival.stamp_ms, *stalled_ms))
}

fn verdict(cancel: &Story, take: &Story) -> String {
    let (Some((cancel_ms, stalled_ms)), Some((take_ms, _))) = (arrival(cancel), arrival(take)) else {
        return "The times at which they arrived are not kept.".into();
    };
    let was_throttled =
        matches!(&cancel.end, End::Ran { throttled: Some(classes), .. } if !classes.is_empty());
    let throttle = if was_throttled {
        " Its holder was being throttled, so an earlier attempt may have been refused."
    } else {
        ""
    };
    compare(cancel_ms as i64 - take_ms as i64, stalled_ms) + throttle
}

fn compare(late_ms: i64, stalled_ms: Option<u16>) -> String {
    let read = format!("The cancel was read {late_ms} ms after the take");
    match stalled_ms {
        _ if late_ms < 0 => format!(
            "The cancel was read {} ms before the take. The venue delayed it, and the take's block did not wait.",
            -late_ms
        ),
        _ if late_ms == 0 => {
            "The cancel and the take were read in the same tick of the venue's clock.".into()
        }
        None => format!("{read}. Whether it had lain unread is not known."),
        Some(ms) if i64::from(ms) >= late_ms => {
            format!(
                "{read}, but a stall in the venue had held it up for up to {ms} ms. It may have come first."
            )
        }
        Some(_) if i64::from(UNSEEN_MS) >= late_ms => {
            format!("{read}. A stall that short is not recorded, so it may have come first.")
        }
        Some(0) => format!("{read}, and no stall of over {UNSEEN_MS} ms had held it up. {UNRECORDED}"),
        Some(ms) => format!(
            "{read}. A stall had held it up for {ms} ms at most, which does not explain that. {UNRECORDED}"
        ),
    }
}

fn show(Race { order, cancel, take, verdict }: &Race) -> Result<()> {
    print(format_args!("\nOrder {} was filled before its cancel ran.", order.0))?;
    let names = ["key", "sender", "made", "arrived", "gateway", "held up", "block", "outcome"];
    let rows = names.into_iter().zip(column(cancel)).zip(column(take));
    let or_unknown = |cell: Option<String>| cell.unwrap_or("not known".into());
    let rows = rows.map(|((name, cancel), take)| [name.into(), or_unknown(cancel), or_unknown(take)]);
    table(["", "the cancel", "the take"], rows)?;
    Ok(print(verdict)?)
}

fn column(story: &Story) -> [Option<String>; 8] {
    let key = Some(story.key.0.to_string());
    let End::Ran { sender, arrival, stalled_ms, outcome, .. } = &story.end else {
        return [key, None, story.made.clone(), None, None, None, None, None];
    };
    [
        key,
        Some(sender.to_string()),
        story.made.clone(),
        arrival.as_ref().map(|it| utc(it.stamp_ms)),
        arrival.as_ref().map(|it| it.gateway.to_string()),
        stalled_ms.map(|ms| format!("up to {} ms", ms.max(UNSEEN_MS))),
        Some(outcome.height.to_string()),
        Some(explain(&outcome.effect)),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_customer_is_blamed_only_if_no_stall_can_explain_the_delay() {
        for (late_ms, stalled_ms, words) in [
            (490, Some(500), "may have come first"),
            (490, Some(100), "does not explain"),
            (490, Some(0), "no stall"),
            (490, Some(0), "earlier messages is not recorded"),
            (20, Some(0), "may have come first"),
            (490, None, "not known"),
            (-20, Some(0), "20 ms before the take. The venue delayed it"),
        ] {
            assert!(compare(late_ms, stalled_ms).contains(words), "{words}");
        }
    }
}
