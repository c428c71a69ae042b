//! Plays the scenarios that every SDK must pass. `sdk/scenarios/README.md` explains their verbs.

use std::collections::{HashMap, VecDeque};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use serde_json::{Value, from_value, json};
use tidewater_client::{Client, Error, Failure, Sender, SigningKey};
use tidewater_json as api;
use tidewater_types::client::{Reply, Request};
use tidewater_types::query::Answer;
use tidewater_types::units::Catalog;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{Action, Fate, Height, Key, MarketId, Outcome, Price, Refusal, Size};
use tokio::time::{Instant, sleep};

use crate::gateway::{Peer, Venue, local_ms};

const LONGEST_WAIT: Duration = Duration::from_secs(5);

fn read(file: &str) -> String {
    std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../sdk/scenarios").join(file))
        .unwrap()
}

/// Each scenario has a thread and a clock of its own.
#[test]
fn every_scenario_passes() {
    let folder =
        std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../sdk/scenarios")).unwrap();
    let files =
        folder.map(|it| it.unwrap().file_name().into_string().unwrap()).filter(|it| it.ends_with(".txt"));
    let (mut played, mut failed) = (0, Vec::new());
    for text in files.map(|file| read(&file)) {
        let threads = text.split("== ").skip(1).map(|scenario| {
            let (title, script) = scenario.split_once('\n').unwrap();
            let (script, thread) = (script.to_owned(), std::thread::Builder::new().name(title.into()));
            (title, thread.spawn(move || play(&script)).unwrap())
        });
        for (title, thread) in threads.collect::<Vec<_>>() {
            played += 1;
            failed.extend(thread.join().is_err().then(|| title.to_owned()));
        }
    }
    assert!(played > 0 && failed.is_empty(), "of {played}, these failed: {failed:#?}");
}

#[tokio::main(flavor = "current_thread")]
async fn play(script: &str) {
    let mut lines = script.lines().filter(|it| !it.is_empty() && !it.starts_with('#'));
    let options = lines.next().and_then(|it| it.strip_prefix("connect ")).expect("it begins with `connect`");
    let mut player = Player::connect(serde_json::from_str(options).unwrap()).await;
    for line in lines.chain(["quiet 20"]) {
        player.line = line.into();
        player.step(line).await;
    }
}

fn catalog() -> Catalog {
    let spec = MarketSpec {
        symbol: "A".into(),
        tick_micros: 1_000_000,
        lot_micros: 1_000_000,
        min_size: Size(1),
        band_bps: 100,
        max_leverage: 1,
        maker_fee_ppm: 0,
        taker_fee_ppm: 0,
        price: Price(10),
    };
    [spec].into_iter().collect()
}

fn fits(pattern: &Value, value: &Value) -> bool {
    match (pattern, value) {
        _ if let Some(other) = pattern.get("not") => !fits(other, value),
        _ if let Some(bound) = pattern.get("below") => {
            value.as_str().is_some_and(|it| Some(it) < bound.as_str())
        }
        (Value::Object(fields), Value::Object(_)) => fields.iter().all(|(name, it)| fits(it, &value[name])),
        (Value::Array(all), Value::Array(items)) => {
            all.len() == items.len() && all.iter().zip(items).all(|(it, item)| fits(it, item))
        }
        _ => pattern == value,
    }
}

fn refused(refusal: &Refusal) -> Value {
    json!({"failure": "refused", "code": api::Problem::from(refusal).code})
}

fn fate(fate: Result<Outcome, Failure>) -> Value {
    match fate {
        Ok(outcome) => json!(api::Outcome::describe(outcome, &catalog()).unwrap()),
        Err(Failure::Refused(refusal)) => refused(&refusal),
        Err(Failure::Expired) => json!({"failure": "expired"}),
        Err(Failure::KeyReused) => json!({"failure": "key_reused"}),
        Err(Failure::Unknown) => json!({"failure": "unknown"}),
    }
}

fn failed(error: Error) -> Value {
    match error {
        Error::Query(error) => json!({"failure": "query", "code": api::Problem::from(error).code}),
        Error::Unreachable(_) => json!({"failure": "unreachable"}),
        other => json!({"failure": other.to_string()}),
    }
}

/// What the client's calls write as they go on.
#[derive(Default)]
struct Notes {
    terms: HashMap<String, String>,
    results: HashMap<String, VecDeque<Value>>,
}

#[derive(Clone)]
struct Call(String, Arc<Mutex<Notes>>);

impl Call {
    fn name(&self, key: Value) {
        self.1.lock().unwrap().terms.insert(self.0.clone(), key.to_string());
    }

    fn key(&self) -> Option<Key> {
        self.1.lock().unwrap().terms.get(&self.0).map(|it| serde_json::from_str::<api::Key>(it).unwrap().0)
    }

    fn give(&self, result: Value) {
        self.1.lock().unwrap().results.entry(self.0.clone()).or_default().push_back(result);
    }

    fn take(&self) -> Option<Value> {
        self.1.lock().unwrap().results.get_mut(&self.0)?.pop_front()
    }
}

/// A request in its JSON form, and the place in [`Player::peers`] of the connection that got it.
#[derive(Clone, Debug)]
struct Asked(usize, Value);

struct Player {
    venue: Venue,
    owner: Sender,
    agent: Sender,
    peers: Vec<Peer>,
    heights: HashMap<usize, u64>,
    stopped: Vec<usize>,
    unclaimed: Vec<Asked>,
    named: HashMap<String, Asked>,
    rules: Vec<(Value, Value)>,
    /// By key: what a look-up gives the fingerprint of.
    actions: HashMap<Key, Action>,
    notes: Arc<Mutex<Notes>>,
    line: String,
}

impl Player {
    async fn connect(options: Value) -> Self {
        let mut venue = Venue::of(options["gateways"].as_u64().unwrap_or(1) as usize, 0).await;
        let span = |name: &str, usual| options[name].as_u64().map_or(usual, Duration::from_millis);
        venue.options.retry_for = span("retry_for_ms", venue.options.retry_for);
        venue.options.patience = span("patience_ms", venue.options.patience);
        venue.options.silence = span("silence_ms", venue.options.silence);
        venue.options.window = options["window"].as_u64().map_or(venue.options.window, |it| it as usize);
        venue.is_finalized.store(options["finalized"] != false, Relaxed);
        let [owner, agent] = [1, 2].map(|it| SigningKey::from_bytes(&[it; 32]));
        venue.crowd.lock().unwrap().push(tidewater_types::PublicKey(agent.verifying_key().to_bytes()));
        let client = Client::connect(venue.options.clone()).await.unwrap();
        let terms = read("terms");
        let terms =
            terms.lines().filter_map(|it| it.split_once(' ')).map(|(name, it)| (name.into(), it.into()));
        Self {
            owner: client.login(owner).await.unwrap(),
            agent: client.login(agent).await.unwrap(),
            venue,
            peers: Vec::new(),
            heights: HashMap::new(),
            stopped: Vec::new(),
            unclaimed: Vec::new(),
            named: HashMap::new(),
            rules: Vec::new(),
            actions: HashMap::new(),
            notes: Arc::new(Mutex::new(Notes { terms: terms.collect(), ..Notes::default() })),
            line: String::new(),
        }
    }

    fn expanded(&self, text: &str) -> String {
        let Some((before, rest)) = text.split_once('$') else { return text.into() };
        let (name, after) =
            rest.split_at(rest.find(|it: char| !it.is_alphanumeric() && it != '_').unwrap_or(rest.len()));
        let term = self.notes.lock().unwrap().terms.get(name).cloned();
        let term = term.unwrap_or_else(|| panic!("{}: ${name} has no value", self.line));
        format!("{before}{}{}", self.expanded(&term), self.expanded(after))
    }

    async fn step(&mut self, line: &str) {
        let (verb, rest) = line.split_once(' ').unwrap();
        let has_name = rest.starts_with(char::is_alphabetic);
        let (name, rest) = if has_name { rest.split_once(' ').unwrap_or((rest, "")) } else { ("", rest) };
        let values: Value = serde_json::from_str(&format!("[{}]", self.expanded(rest))).expect(line);
        let (call, number) = (Call(name.into(), self.notes.clone()), values[0].as_u64().unwrap_or(0));
        let gateway = number as usize;
        match verb {
            "key" => call.name(json!(api::Key(Key::new(local_ms() - number, 1)))),
            "result" => {
                let result = self.until(|_| call.take()).await;
                assert!(fits(&values[0], &result), "{line}: it was {result}");
            }
            "waits" => assert_eq!(call.take(), None, "{line}"),
            "gets" => {
                let place = |it: &mut Self| {
                    it.unclaimed.iter().position(|asked| it.peers[asked.0].gateway == gateway)
                };
                let place = self.until(place).await;
                let asked = self.unclaimed.remove(place);
                assert!(fits(&values[1], &asked.1), "{line}: it was {}", asked.1);
                call.name(asked.1["key"].clone());
                self.reply(&asked, &values[2]);
                self.named.insert(name.into(), asked);
            }
            "reply" => self.reply(&self.named[name], &values[0]),
            "always" => self.rules.push((values[0].clone(), values[1].clone())),
            "quiet" => {
                let end = Instant::now() + Duration::from_millis(number);
                self.until(|_| (Instant::now() >= end).then_some(())).await;
                assert!(self.unclaimed.is_empty(), "{line}: there was {:?}", self.unclaimed);
            }
            // Keys go by the real clock, which this runtime's falls behind on a busy machine.
            "age" => std::thread::sleep(Duration::from_millis(number)),
            "connected" => {
                let is_ready = |it: &Peer| it.gateway == gateway && it.pinged().now_or_never().is_some();
                self.until(|it| it.peers.iter().any(is_ready).then_some(())).await;
                sleep(Duration::from_millis(20)).await;
            }
            "height" => drop(self.heights.insert(gateway, values[1].as_u64().unwrap())),
            "drop" | "stop" | "freeze" => {
                self.take_requests();
                self.stopped.extend((verb == "stop").then_some(gateway));
                let peers = self.peers.iter_mut().filter(|it| it.gateway == gateway);
                peers.for_each(|peer| if verb == "freeze" { peer.freeze() } else { peer.cut() });
                // The client must have seen it before the next line.
                sleep(Duration::from_millis(if verb == "freeze" { 0 } else { 20 })).await;
            }
            _ => {
                let sender = if values[1] == "agent" { &self.agent } else { &self.owner };
                tokio::spawn(act(sender.clone(), verb.to_owned(), values, call));
                tokio::task::yield_now().await;
            }
        }
    }

    async fn until<T>(&mut self, mut look: impl FnMut(&mut Self) -> Option<T>) -> T {
        let end = Instant::now() + LONGEST_WAIT;
        loop {
            self.take_requests();
            if let Some(found) = look(self) {
                return found;
            }
            assert!(Instant::now() < end, "{}: it never came. Unclaimed: {:?}", self.line, self.unclaimed);
            sleep(Duration::from_millis(1)).await;
        }
    }

    fn take_requests(&mut self) {
        while let Some((peer, request)) = self.venue.request_at_any(&mut self.peers).now_or_never() {
            if self.stopped.contains(&peer.gateway) {
                continue;
            }
            let peer = std::ptr::from_ref(peer);
            let place = self.peers.iter().position(|it| std::ptr::eq(it, peer)).unwrap();
            if let Request::Submit { entry, .. } = &request {
                self.actions.insert(entry.key, entry.action.clone());
            }
            let asked = Asked(place, json!(api::Request::describe(&request, &catalog()).unwrap()));
            match self.rules.iter().rfind(|(pattern, _)| fits(pattern, &asked.1)) {
                Some((_, reply)) => self.reply(&asked, reply),
                None if asked.1["type"] == "unsubscribe" => {}
                None => self.unclaimed.push(asked),
            }
        }
        self.peers.iter_mut().filter(|it| self.stopped.contains(&it.gateway)).for_each(Peer::cut);
        for peer in &self.peers {
            self.heights.get(&peer.gateway).inspect(|&&height| peer.height.store(height, Relaxed));
        }
    }

    fn reply(&self, Asked(place, request): &Asked, body: &Value) {
        let mut reply = match request["type"].as_str().unwrap() {
            _ if body.is_null() => return,
            "submit" => json!({"type": "copy", "arrived": 100, "verdict": body}),
            "query" => json!({"type": "answer", "answer": body}),
            _ if body["error"].is_null() => {
                json!({"type": "feed", "height": body["height"], "update": body["update"]})
            }
            _ => json!({"type": "feed_ended", "next": body["next"], "error": body["error"]}),
        };
        reply["id"] = request["id"].clone();
        let mut reply = from_value::<api::Reply>(reply).expect(&self.line).resolve(&catalog()).unwrap();
        if let Reply::Answer {
            answer: Answer::Fate(Fate::Ran { content, .. } | Fate::Committed { content }),
            ..
        } = &mut reply
            && let Some(action) =
                self.actions.get(&from_value::<api::Key>(request["query"]["key"].clone()).unwrap().0)
        {
            *content = action.fingerprint();
        }
        self.peers[*place].reply(reply);
    }
}

/// One of the client's verbs.
async fn act(sender: Sender, verb: String, values: Value, call: Call) {
    let catalog = catalog();
    let action_of = |it: &Value| from_value::<api::Action>(it.clone()).unwrap().resolve(&catalog).unwrap();
    let result = match &*verb {
        "execute_all" => {
            let actions: Vec<_> = values[0].as_array().unwrap().iter().map(action_of).collect();
            sender.execute_all(actions).await.into_iter().map(fate).collect()
        }
        "submit" => {
            let action = action_of(&values[0]);
            let pending = match call.key() {
                Some(key) => sender.resubmit(key, action).await,
                None => sender.submit(action).await,
            };
            call.name(json!(api::Key(pending.key())));
            fate(pending.await)
        }
        "read" => {
            sender.book(MarketId(0), 20).await.map_or_else(failed, |book| json!({"height": book.height.0}))
        }
        "subscribe" => {
            let topic = from_value::<api::Topic>(values[0].clone()).unwrap().resolve(&catalog).unwrap();
            let mut subscription = sender.subscribe(topic, values[1].as_u64().map(Height)).await.unwrap();
            loop {
                match subscription.next().await {
                    Ok((height, update)) => {
                        let update = api::Update::describe(&update, Some(topic), &catalog).unwrap();
                        call.give(json!({"height": height.0, "update": update}));
                    }
                    Err(error) => break failed(error),
                }
            }
        }
        "arm" => {
            match sender.cancel_on_disconnect(Duration::from_millis(values[0].as_u64().unwrap())).await {
                Ok(()) => json!({"armed": true}),
                Err(Refusal::Unavailable) => json!({"failure": "unreachable"}),
                Err(refusal) => refused(&refusal),
            }
        }
        "disarm" => fate(sender.keep_on_disconnect().await),
        _ => panic!("there is no verb `{verb}`"),
    };
    call.give(result);
}
