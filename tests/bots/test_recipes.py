"""Each recipe in sdk/bots, on a venue of its own whose price then falls. `scripts/test-bots` runs these."""

import json
import os
import subprocess
import time
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
# freqtrade waits for a finished candle.
PATIENCE_S = 300


class Desk:
    def __init__(self, folder):
        self.folder, self.log, self.running = folder, folder / "log", []

    def start(self, *command):
        with self.log.open("a") as log:
            self.running.append(subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log))

    def ask(self, *words):
        return json.loads(subprocess.check_output([os.environ["TIDEWATER"], *words, "--json"], cwd=self.folder))

    def await_log(self, words):
        end = time.monotonic() + PATIENCE_S
        while words not in (log := self.log.read_text()):
            assert time.monotonic() < end and all(it.poll() is None for it in self.running), f"no {words!r}:\n{log}"
            time.sleep(0.2)

    def run(self, bot):
        self.start(os.environ["TIDEWATER"], "up")
        self.await_log("The venue is up")
        (self.folder / "link.json").write_text(json.dumps(self.ask("link")))
        self.start(ROOT / "target/bots" / bot / "bin/python", ROOT / f"sdk/bots/{bot}_bot.py", "link.json")

    def drop_the_mark(self):
        [ticker] = self.ask("tickers", "BTC-PERP")["tickers"]
        self.ask("operator", "price", "BTC-PERP", str(round(float(ticker["mark"]) * 0.991)))

    def positions(self):
        return [it["size"] for it in self.ask("account")["account"]["positions"]]


@pytest.fixture
def desk(tmp_path):
    desk = Desk(tmp_path)
    yield desk
    for process in reversed(desk.running):
        process.terminate()
        process.wait(PATIENCE_S)


def test_freqtrade_enters_and_its_stop_at_the_venue_gets_it_out(desk):
    desk.run("freqtrade")
    desk.await_log("order added for BTC/USDC:USDC. stop price")
    assert desk.positions() != []
    desk.drop_the_mark()
    desk.await_log("'exit_reason': 'stoploss_on_exchange'")


def test_nautilus_sends_a_bracket_and_hears_its_stop_fill(desk):
    desk.run("nautilus")
    desk.await_log("STOP_MARKET OrderAccepted")
    assert desk.positions() == ["0.01"]
    desk.drop_the_mark()
    desk.await_log("STOP_MARKET OrderFilled")


def test_hummingbot_quotes_and_hears_of_its_fill(desk):
    desk.run("hummingbot")
    desk.await_log("Leverage for BTC-USD successfully set to 5")
    desk.await_log("Created LIMIT BUY order")
    desk.ask("place", "sell", "20", "BTC-PERP", "--max-slippage-bps", "50", "--as", "bob", "--account", "1")
    desk.await_log("completely filled")
