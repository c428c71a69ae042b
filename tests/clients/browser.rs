//! The example page in a real browser, from another origin than the gateway's.

use std::process::Command;

use ed25519_dalek::Signer;
use serde_json::json;
use tidewater_cluster::{Disk, Target};
use tidewater_types::client::{CertificateHash, login_message};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::{Price, Side, TimeInForce};

use crate::page::browser::Browser;
use crate::support::{ALICE, BOB, MARK, Venue, WebSocket, catch_up, order};

#[tokio::test(flavor = "multi_thread")]
async fn a_page_reads_the_market_logs_in_and_trades() {
    let venue = Venue::start().await;
    let (bob, browser) = (venue.login("bob", 0).await, Browser::start());
    let gateway = &venue.cluster.file().gateways[0].http;
    browser.open(&format!("file://{}/sdk/browser/index.html?gateway={gateway}", env!("CARGO_MANIFEST_DIR")));
    browser.await_text("#day", "24 h volume 0");
    browser.await_text("#ticker", "mark 50000, bid none, ask none");
    bob.execute(order(BOB, Side::Sell, MARK + 7, TimeInForce::PostOnly)).await.unwrap();
    browser.await_text("#ticker", "ask 50007");

    let secret = hex::encode(venue.key("alice").to_bytes());
    browser.run(&format!(
        "const it = document.forms[0].elements; it.secret.value = '{secret}'; it.size.value = '0.002';
         it.price.value = '50010'; document.forms[0].requestSubmit()"
    ));
    browser.await_text("#outcome", "Placed: 0.001 filled at 50007, 0.001 resting");
    browser.await_text("#ticker", "bid 50010, ask none");
    // The page's WebSocket has logged in too, and follows her account.
    crate::eventually("her feed", async || {
        browser.run("return !!document.querySelector('.following')") == true
    })
    .await;
    bob.execute(order(BOB, Side::Sell, MARK, TimeInForce::ImmediateOrCancel)).await.unwrap();
    browser.await_text("#feed", r#""price":"50010","size":"0.001","taker_side":"sell""#);

    // What she signed for another site's name is of no use here.
    let ((mut socket, hello), key) = (WebSocket::connect(&venue).await, venue.key("alice"));
    let challenge = hex::decode(hello["challenge"].as_str().unwrap()).unwrap().try_into().unwrap();
    let signature =
        key.sign(&login_message(&challenge, CertificateHash::of_host("elsewhere.example"))).to_bytes();
    let login = json!({ "type": "login", "public_key": hex::encode(key.verifying_key()), "signature": hex::encode(signature) });
    assert_eq!(socket.call(login).await["type"], "login_failed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_places_an_order_once_and_shows_no_old_figures() {
    let venue = Venue::start().await;
    let (alice, bob, browser) =
        (venue.login("alice", 0).await, venue.login("bob", 0).await, Browser::start());
    let gateway = &venue.cluster.file().gateways[0].http;
    browser.open(&format!("file://{}/sdk/browser/index.html?gateway={gateway}", env!("CARGO_MANIFEST_DIR")));
    browser.await_text("#ticker", "mark 50000");

    // The form is sent twice. The order's first answer is lost, or is the refusal of a copy that the browser sent by itself.
    let secret = hex::encode(venue.key("alice").to_bytes());
    for (placed, faults) in [(1, "['lost']"), (2, "['refused', 'lost']")] {
        browser.run(&format!(
            "const it = document.forms[0].elements; it.secret.value = '{secret}'; it.size.value = '0.001';
             it.price.value = '49999'; const real = fetch, faults = window.newest = {faults};
             document.querySelector('#outcome').textContent = ''; window.sent = [];
             window.fetch = async (url, how) => {{
                 const response = await real(url, how), fault = url.pathname === '/v1/actions' && faults.shift();
                 if (url.pathname === '/v1/actions' && faults === window.newest) sent.push(how.body);
                 if (fault === 'lost') throw new TypeError('Failed to fetch');
                 if (!fault) return response;
                 return Response.json({{ error: {{ code: 'unavailable', message: 'not here' }} }}, {{ status: 503 }});
             }};
             document.forms[0].requestSubmit(); document.forms[0].requestSubmit()"
        ));
        browser.await_text("#outcome", "Placed: ");
        let is_repeated = format!("return sent.length > {placed} && sent.every(it => it === sent[0])");
        assert_eq!(browser.run(&is_repeated), true, "the outcome is not that of one message, sent again");
        catch_up(&alice).await;
        assert_eq!(alice.open_orders(ALICE).await.unwrap().len(), placed);
    }

    bob.execute(order(BOB, Side::Sell, MARK - 1, TimeInForce::ImmediateOrCancel)).await.unwrap();
    browser.await_text("#day", "24 h volume 0.001");

    // No ping gets an answer, as at a frozen gateway.
    browser.run("window.send = WebSocket.prototype.send; WebSocket.prototype.send = () => {}");
    browser.await_text("#ticker", "Disconnected: the gateway shows no new blocks");
    browser.run("WebSocket.prototype.send = window.send");
    browser.await_text("#ticker", "mark 50000");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_lists_and_cancels_orders_and_says_what_went_wrong() {
    let venue = Venue::start().await;
    let (alice, browser) = (venue.login("alice", 0).await, Browser::start());
    let page = format!("file://{}/sdk/browser/index.html", env!("CARGO_MANIFEST_DIR"));
    browser.open(&page);
    browser.await_text("#ticker", "?gateway=HOST:PORT");
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    browser.open(&format!("{page}?gateway={}", mute.local_addr().unwrap()));
    browser.await_text("#ticker", "is down, or this browser does not trust its certificate");

    let bid = |price| order(ALICE, Side::Buy, price, TimeInForce::PostOnly);
    alice.execute(bid(MARK - 5)).await.unwrap();
    browser.open(&format!("{page}?gateway={}", venue.cluster.file().gateways[0].http));
    browser.await_text("#ticker", "mark 50000");
    let secret = hex::encode(venue.key("alice").to_bytes());
    browser.run(&format!(
        "const it = document.forms[0].elements; it.secret.value = '{secret}'; it.list.click()"
    ));
    browser.await_text("#orders", "buy 0.001 BTC-PERP at 49995");
    browser.run("document.querySelector('#orders button').click()");
    browser.await_text("#outcome", "Cancelled");
    browser.await_text("#orders", "No open orders");
    catch_up(&alice).await;
    assert_eq!(alice.open_orders(ALICE).await.unwrap(), []);
    alice.execute(bid(MARK - 6)).await.unwrap();
    browser.await_text("#orders", "at 49994");

    // The page is told an old time, so its order is past its deadline when it arrives.
    browser.run(
        "const it = document.forms[0].elements, real = fetch; it.size.value = '0.001'; it.price.value = '49000';
         window.fetch = async (url, how) => {
             const response = await real(url, how);
             if (url.pathname !== '/v1/challenge') return response;
             const answer = await response.json();
             return Response.json({ ...answer, time_ms: answer.time_ms - 10100 });
         };
         document.forms[0].requestSubmit()",
    );
    browser.await_text("#outcome", "Expired: it did not reach the venue in time");

    // The price is between two ticks, and the first refusal is lost.
    browser.run(
        "const real = fetch; let isLost = false; document.forms[0].elements.price.value = '49000.123456';
         window.fetch = async (url, how) => {
             if (url.pathname !== '/v1/actions' || isLost) return real(url, how);
             isLost = true;
             throw new TypeError('Failed to fetch');
         };
         document.forms[0].requestSubmit()",
    );
    browser.await_text("#outcome", "Not placed: ");
}

/// The page, once it follows Alice's account.
async fn following_alice(venue: &Venue) -> Browser {
    let (browser, gateway) = (Browser::start(), &venue.cluster.file().gateways[0].http);
    browser.open(&format!("file://{}/sdk/browser/index.html?gateway={gateway}", env!("CARGO_MANIFEST_DIR")));
    browser.await_text("#ticker", "mark 50000");
    let secret = hex::encode(venue.key("alice").to_bytes());
    browser.run(&format!(
        "const it = document.forms[0].elements; it.secret.value = '{secret}'; it.list.click()"
    ));
    crate::eventually("her feed", async || {
        browser.run("return !!document.querySelector('.following')") == true
    })
    .await;
    browser
}

/// From now on, `sent` has the key of each message, and the venue's clock seems to stand still.
const RECORD_KEYS: &str = "const real = fetch; let time_ms; window.sent = [];
    window.fetch = async (url, how) => {
        if (url.pathname === '/v1/actions') sent.push(JSON.parse(how.body).key);
        const response = await real(url, how);
        if (url.pathname !== '/v1/challenge') return response;
        const answer = await response.json();
        time_ms = answer.time_ms - time_ms < 3000 ? time_ms : answer.time_ms;
        return Response.json({ ...answer, time_ms });
    }";

#[tokio::test(flavor = "multi_thread")]
async fn enter_logs_in_without_an_order_and_never_repeats_one() {
    let venue = Venue::start().await;
    let (alice, browser) = (venue.login("alice", 0).await, following_alice(&venue).await);
    let bob = hex::encode(venue.key("bob").to_bytes());
    let is_sending = || browser.run("return document.querySelector('button').disabled") == true;
    browser.run(RECORD_KEYS);
    browser.run("const it = document.forms[0].elements; it.size.value = '0.001'; it.price.value = '49000'");
    browser.run("document.forms[0].elements.price.focus()");
    browser.press_enter(0);
    browser.await_text("#orders", "at 49000");
    browser.await_text("#outcome", "Placed");
    browser.run("document.forms[0].elements.price.focus()");
    browser.press_enter(7);
    assert!(!is_sending(), "a second press places again");

    for field in ["secret", "account"] {
        browser.run(&format!(
            "const it = document.forms[0].elements; it.size.value = '0.001'; it.secret.value = '{bob}';
             it.account.value = 1; it.{field}.focus()"
        ));
        browser.press_enter(0);
        assert!(!is_sending(), "Enter in the {field} places an order");
        browser.await_text("#orders", "No open orders");
    }
    assert_eq!(browser.run("return sent.length"), 1);
    catch_up(&alice).await;
    assert_eq!(alice.open_orders(ALICE).await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pages_keys_rise_within_a_millisecond() {
    let venue = Venue::start().await;
    let browser = following_alice(&venue).await;
    browser.run(RECORD_KEYS);
    for _ in 0..10 {
        browser.run(
            "const it = document.forms[0].elements; it.size.value = '0.001'; it.price.value = '49000';
             document.forms[0].requestSubmit()",
        );
        browser.await_text("#outcome", "Placed");
    }
    let keys: Vec<String> = serde_json::from_value(browser.run("return [...new Set(sent)]")).unwrap();
    assert!(keys.len() == 10 && keys.is_sorted(), "{keys:?}");
}

fn command(venue: &Venue, words: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    command.args(words.split(' ')).env("TIDEWATER_DIR", venue.path()).current_dir(venue.path());
    let output = command.output().unwrap();
    assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_lists_and_cancels_stops_and_keeps_the_focus() {
    let venue = Venue::start().await;
    let (alice, browser) = (venue.login("alice", 0).await, following_alice(&venue).await);
    let buy = *order(ALICE, Side::Buy, MARK + 500, TimeInForce::GoodTillCancelled).order().unwrap();
    alice.execute(Stop::new(buy, Trigger::stop(Price(MARK + 400))).into()).await.unwrap();
    browser.await_text("#orders", "stop at 50400: buy 0.001 BTC-PERP at 50500");

    browser.run("document.querySelector('#orders button').focus()");
    alice.execute(order(ALICE, Side::Buy, MARK - 5, TimeInForce::PostOnly)).await.unwrap();
    browser.await_text("#orders", "at 49995");
    assert_eq!(browser.text(":focus"), "Cancel");
    browser.run("document.activeElement.click()");
    browser.await_text("#outcome", "Cancelled");
    crate::eventually("the stop's end", async || browser.text("#orders").starts_with("buy")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_reads_its_list_again_after_an_outage_and_a_restore() {
    let venue = Venue::start().await;
    let bid = async |price| {
        let bid = order(ALICE, Side::Buy, price, TimeInForce::PostOnly);
        venue.cluster.wait_ready(std::time::Duration::from_secs(120)).unwrap();
        command(&venue, "operator price BTC-PERP 50000");
        venue.login("alice", 0).await.execute(bid).await.unwrap();
    };
    bid(MARK - 1).await;
    let browser = following_alice(&venue).await;
    let await_list = async |prices: &[u32]| {
        let rows = Vec::from_iter(prices.iter().map(|price| format!("buy 0.001 BTC-PERP at {price} Cancel")));
        let is_shown = async || {
            browser.text("#orders") == rows.join("\n") && !browser.text("body").contains("out of date")
        };
        crate::eventually(&format!("a list of {prices:?}"), is_shown).await;
    };
    await_list(&[MARK - 1]).await;
    command(&venue, "backup saved");

    venue.cluster.kill(Target::All).unwrap();
    browser.await_text("body", "This list may be out of date");
    browser.run("document.forms[0].elements.list.click()");
    browser.await_text("#orders", "is down");
    venue.cluster.restart(Target::All, Disk::Kept).unwrap();
    await_list(&[MARK - 1]).await;

    bid(MARK - 2).await;
    await_list(&[MARK - 1, MARK - 2]).await;
    venue.cluster.kill(Target::All).unwrap();
    command(&venue, "restore saved");
    venue.cluster.restart(Target::All, Disk::Kept).unwrap();
    await_list(&[MARK - 1]).await;
    bid(MARK - 3).await;
    await_list(&[MARK - 1, MARK - 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_follows_a_venue_with_lower_heights_than_the_last_at_its_address() {
    let venue = Venue::start().await;
    let (alice, browser) = (venue.login("alice", 0).await, following_alice(&venue).await);
    // Its connection is shown the heights of an older venue, and ends.
    browser.run(
        "const send = WebSocket.prototype.send;
         WebSocket.prototype.send = function () {
             WebSocket.prototype.send = send;
             const pass = this.onmessage;
             pass({ data: JSON.stringify({ type: 'pong', id: 0, height: 1e9 }) });
             this.onmessage = ({ data }) => {
                 if (!JSON.parse(data).update?.records) return;
                 pass({ data: JSON.stringify({ ...JSON.parse(data), height: 1e9 }) });
                 this.close();
             };
             window.pings = 0;
             WebSocket.prototype.send = function (text) {
                 if (text.includes('ping')) window.pings = this.pings = (this.pings ?? 0) + 1;
                 send.call(this, text);
             };
         }",
    );
    // It gives a connection up after six pings that show no new block.
    crate::eventually("a connection that lasts", async || browser.run("return window.pings > 8") == true)
        .await;
    alice.execute(order(ALICE, Side::Buy, MARK - 5, TimeInForce::PostOnly)).await.unwrap();
    browser.await_text("#orders", "at 49995");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_names_a_wrong_field_and_a_closed_market_and_fits_a_phone() {
    let venue = Venue::start().await;
    let browser = following_alice(&venue).await;
    for (size, price, outcome) in
        [("0.001", "0", "the price must"), ("x", "1", "the size must"), ("0.001 ", " 49000", "Placed")]
    {
        browser.run(&format!(
            "const it = document.forms[0].elements; it.size.value = '{size}'; it.price.value = '{price}';
             document.forms[0].requestSubmit()"
        ));
        browser.await_text("#outcome", outcome);
    }
    assert_eq!(
        browser.run("const it = document.forms[0].account; it.value = -1; return it.checkValidity()"),
        false
    );

    browser.await_text("#feed", "49000");
    let narrowed = "document.body.style.width = '300px'; return document.body.scrollWidth";
    assert_eq!(browser.run(narrowed), 300);

    for (words, state) in [("reduce-only", "Reduce-only"), ("halt", "Halted"), ("delist", "Delisted")] {
        command(&venue, &format!("operator {words} BTC-PERP"));
        browser.await_text("#ticker", state);
    }
}
