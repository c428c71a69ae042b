//! The example page in a real browser, from another origin than the gateway's.

use ed25519_dalek::Signer;
use serde_json::json;
use tidewater_types::client::{CertificateHash, login_message};
use tidewater_types::{Side, TimeInForce};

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
}
