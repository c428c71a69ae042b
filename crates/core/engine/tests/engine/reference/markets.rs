//! Prices, funding, and the times at which a market or the whole venue does not trade.

use std::collections::BTreeMap;

use tidewater_types::Rejection::*;
use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::risk::Control;
use tidewater_types::seal::Seal;
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

use super::oracles::{Ages, Votes, agreed};
use super::risk::ceil;
use super::trading::direction;
use super::{Exchange, ensure};

#[derive(Clone)]
pub struct Market {
    pub spec: MarketSpec,
    pub mark: i128,
    priced_at: u64,
    heard_at: u64,
    votes: Votes,
    pub pending: Option<i128>,
    /// Each earlier price, with the mark beside it and when a later price came and was made.
    earlier: Vec<(i128, i128, u64, u64)>,
    /// What a lot was worth when all its holders could last pay, with the funding since, in billionths.
    pub settled: i128,
    pub is_unsettled: bool,
    pub is_frozen: bool,
    /// At the last seal.
    pub was_stale: bool,
    pub halted: bool,
    pub delisted: bool,
    pause: Pause,
    /// The leverage that sets maintenance margin: the highest of the last hour.
    pub leverage: i128,
    /// Each earlier leverage, and when it was replaced.
    replaced: Vec<(i128, u64)>,
    pub max_open_interest: i128,
    pub cover: i128,
    pub cut_cover: i128,
    premiums: Vec<i128>,
    pub last_funding: (i128, u64),
}

/// Liquidation waits for 2 s from the first seal after a closure.
#[derive(Clone, Default)]
struct Pause {
    is_owed: bool,
    until: u64,
}

impl Pause {
    fn follow(&mut self, is_open: bool, now: u64) {
        if is_open && self.is_owed {
            self.until = now.saturating_add(2_000);
        }
        self.is_owed = !is_open;
    }
}

#[derive(Clone, Default)]
pub struct Controls {
    pub stopped: bool,
    pub unconfirmed: bool,
    pub disks_full: bool,
    /// At the last seal.
    pub was_capacity_tiny: bool,
    pub reopens: u64,
    traded_at: Option<u64>,
    pause: Pause,
    /// Since when each market's bankrupt accounts have waited for pending prices.
    pub waits: BTreeMap<MarketId, u64>,
    ages: Ages,
    is_funding_due: bool,
    newest: BTreeMap<String, Key>,
}

impl Market {
    pub fn new(spec: MarketSpec) -> Self {
        let mark = spec.price.0.into();
        Self {
            mark,
            priced_at: 0,
            heard_at: 0,
            votes: Votes::new(),
            pending: None,
            earlier: vec![],
            settled: 0,
            is_unsettled: false,
            is_frozen: false,
            was_stale: false,
            halted: false,
            delisted: false,
            pause: Pause::default(),
            leverage: spec.max_leverage.into(),
            replaced: vec![],
            max_open_interest: 10i128.pow(15),
            cover: 0,
            cut_cover: 0,
            premiums: vec![],
            last_funding: (0, 0),
            spec,
        }
    }

    pub fn is_stale(&self, now: u64) -> bool {
        !self.delisted && now > self.priced_at.saturating_add(30_000)
    }

    fn set_mark(&mut self, price: i128, now: u64) {
        self.pause.is_owed |= self.is_stale(now) && self.priced_at > 0;
        (self.mark, self.priced_at) = (price, self.priced_at.max(self.heard_at));
        self.pending = None;
    }

    fn hear(&mut self, price: Option<i128>, now: u64, made: u64) {
        let last_in_slot = |at: u64| self.earlier.iter().rfind(|it| it.2 / 100 == at / 100).unwrap();
        let is_recent = |last: &(_, _, u64, u64)| now - last.2 < 1_000 || made < last.3 + 1_000;
        self.earlier = self.earlier.iter().copied().filter(|it| is_recent(last_in_slot(it.2))).collect();
        self.earlier.push((self.pending.take().unwrap_or(self.mark), self.mark, now, made));
        let Some(price) = price else { return };
        let moves =
            Vec::from_iter(self.earlier.iter().map(|it| it.0).chain([price]).map(|it| it - self.mark));
        if moves.iter().all(|it| it * moves[0] > 0) {
            self.set_mark(self.mark + moves.into_iter().min_by_key(|it| it.abs()).unwrap(), now);
            self.earlier.iter_mut().for_each(|it| it.1 = self.mark);
        }
        let marks = || self.earlier.iter().map(|it| it.1);
        if marks().any(|it| it <= price) && marks().any(|it| it >= price)
            || self.earlier.iter().all(|it| (price - it.1).abs() * 4 * self.leverage <= it.1)
        {
            self.set_mark(price, now);
        } else {
            self.pending = Some(price);
        }
    }

    /// The mark, and the prices that may yet turn out to be the true ones.
    pub fn marks(&self, now: u64) -> impl Iterator<Item = i128> {
        let slot_end = |at: u64| self.earlier.iter().rfind(|it| it.2 / 100 == at / 100).unwrap().2;
        let is_open = !self.delisted;
        self.earlier
            .iter()
            .filter(move |it| is_open && now - slot_end(it.2) < 2_000)
            .flat_map(|it| [it.0, self.pending.unwrap_or(self.mark)])
            .chain([self.mark])
    }

    pub fn is_silent(&self, now: u64) -> bool {
        now.saturating_sub(self.heard_at) >= 2_000
    }

    /// What a long lot would gain by the pending price.
    pub fn pending_move(&self) -> i128 {
        (self.pending.unwrap_or(self.mark) - self.mark) * self.tick()
    }

    pub fn hourly_rate(&self) -> i128 {
        let premium = self.premiums.iter().sum::<i128>() / self.premiums.len().max(1) as i128;
        let cap = (250_000_000 / self.leverage).min(5_000_000);
        ((premium + (100_000 - premium).clamp(-500_000, 500_000)) / 8).clamp(-cap, cap)
    }
}

pub fn check_price(spec: &MarketSpec, price: Price) -> Result<(), Rejection> {
    let value = u128::from(spec.tick_micros) * u128::from(spec.lot_micros) / 1_000_000 * u128::from(price.0);
    ensure(value > 0 && value <= 1 << 48, OutOfRange)
}

pub fn check_terms(spec: &MarketSpec) -> Result<(), Rejection> {
    let (maker, taker) = (i64::from(spec.maker_fee_ppm), i64::from(spec.taker_fee_ppm));
    let rules = [
        spec.min_size.0 != 0 && spec.band_bps != 0 && spec.max_leverage != 0,
        spec.band_bps <= 10_000 && spec.max_leverage <= 200,
        taker >= 0 && maker + taker >= 0 && maker.max(taker) <= 50_000,
    ];
    ensure(!rules.contains(&false), OutOfRange)
}

impl Exchange {
    pub fn market_mut(&mut self, market: MarketId) -> &mut Market {
        &mut self.markets[usize::from(market.0)]
    }

    pub fn check_listed(&self, market: MarketId) -> Result<(), Rejection> {
        self.check_market(market)?;
        ensure(!self.market(market).delisted, Delisted)
    }

    pub fn check_open(&self) -> Result<(), Rejection> {
        ensure(!self.controls.disks_full, DisksFull)?;
        ensure(!self.controls.stopped && !self.controls.unconfirmed, Stopped)
    }

    pub fn check_trading(&self, market: MarketId) -> Result<(), Rejection> {
        self.check_open()?;
        self.check_listed(market)?;
        ensure(!self.market(market).halted, Halted)?;
        ensure(!self.is_stale(market), StaleOracle)
    }

    pub fn is_liquidating(&self) -> bool {
        self.check_open().is_ok() && self.now >= self.controls.reopens.max(self.controls.pause.until)
    }

    pub fn liquidates_in(&self, id: MarketId) -> bool {
        let market = self.market(id);
        self.is_liquidating()
            && (market.delisted || self.check_trading(id).is_ok())
            && self.now >= market.pause.until
    }

    fn check_not_future(&self, key: Key) -> Result<(), Rejection> {
        ensure(key.created() <= self.now.saturating_add(1_000), KeyInFuture)
    }

    pub fn decide(&mut self, setting: String, key: Key) -> Result<(), Rejection> {
        self.check_not_future(key)?;
        let newest = self.controls.newest.entry(setting).or_default();
        ensure(key >= *newest, Superseded)?;
        *newest = key;
        Ok(())
    }

    pub fn halt(&mut self, id: MarketId, halted: bool, key: Key) -> Result<(), Rejection> {
        self.check_listed(id)?;
        self.decide(format!("halt {id}"), key)?;
        self.market_mut(id).halted = halted;
        self.leverages.reduce_only.remove(&id);
        self.market_mut(id).pause.is_owed |= halted;
        Ok(())
    }

    pub fn control(&mut self, control: Control, key: Key) -> Result<(), Rejection> {
        let now = self.now;
        match control {
            Control::SetClock => {}
            Control::StopTrading | Control::StartTrading => {
                self.decide("stop".into(), key)?;
                self.controls.stopped = control == Control::StopTrading;
                self.controls.pause.is_owed |= self.controls.stopped;
            }
            Control::Reopen { in_ms } => {
                self.decide("reopen".into(), key)?;
                self.controls.reopens = now.saturating_add(in_ms.into());
            }
            Control::SetTerms { market: id, terms } => {
                self.check_listed(id)?;
                let mut new = self.market(id).clone();
                terms.min_size.inspect(|&size| new.spec.min_size = size);
                terms.band_bps.inspect(|&bps| new.spec.band_bps = bps);
                terms.max_leverage.inspect(|&leverage| new.spec.max_leverage = leverage);
                terms.maker_fee_ppm.inspect(|&ppm| new.spec.maker_fee_ppm = ppm);
                terms.taker_fee_ppm.inspect(|&ppm| new.spec.taker_fee_ppm = ppm);
                terms.max_open_interest.inspect(|most| new.max_open_interest = most.0);
                terms.cover.inspect(|cover| (new.cover, new.cut_cover) = (cover.0, 0));
                check_terms(&new.spec)?;
                for amount in [terms.max_open_interest, terms.cover].into_iter().flatten() {
                    ensure(amount.0 >= 0 && amount.0 <= 1 << 90, OutOfRange)?;
                }
                self.decide(format!("terms {id}"), key)?;
                if new.spec.max_leverage != self.market(id).spec.max_leverage {
                    new.leverage = new.leverage.max(new.spec.max_leverage.into());
                    new.replaced.push((self.market(id).spec.max_leverage.into(), now));
                }
                *self.market_mut(id) = new;
            }
            Control::Delist { market: id, price } => {
                self.check_listed(id)?;
                let market = self.market_mut(id);
                let price = price.unwrap_or(Price(market.mark as u32));
                check_price(&market.spec, price)?;
                let distance = (i128::from(price.0) - market.mark).abs();
                ensure(distance * 10_000 <= market.mark * i128::from(market.spec.band_bps), PriceBand)?;
                market.set_mark(price.0.into(), now);
                market.delisted = true;
            }
        }
        Ok(())
    }

    pub fn take_prices(
        &mut self,
        prices: &[(MarketId, Price)],
        message: block::OrderRef,
    ) -> Result<Effect, Rejection> {
        self.check_not_future(message.key)?;
        let results: Vec<_> =
            prices.iter().map(|&(market, price)| self.take_price(market, price, message)).collect();
        for (place, (&(market, _), result)) in (0..).zip(prices.iter().zip(&results)) {
            let detail = result.err().map(|reason| detail::Detail::PriceRefused { place, market, reason });
            self.records.extend(detail.map(|detail| Record::Detail { message, detail }));
        }
        let Some(first) = results.iter().position(Result::is_err) else { return Ok(Effect::Done) };
        let (reason, refused) =
            (results[first].unwrap_err(), results.iter().filter(|it| it.is_err()).count());
        ensure(refused < prices.len(), reason)?;
        Ok(Effect::PartlyPriced { refused: refused as u16, market: prices[first].0, reason })
    }

    fn take_price(
        &mut self,
        id: MarketId,
        price: Price,
        block::OrderRef { sender, key }: block::OrderRef,
    ) -> Result<(), Rejection> {
        self.check_listed(id)?;
        let now = self.now;
        let market = &mut self.markets[usize::from(id.0)];
        check_price(&market.spec, price)?;
        let newest = market.votes.get(&sender).map(|it| it.1).unwrap_or_default();
        ensure(key != newest, OutOfRange)?;
        if key < newest {
            return Ok(());
        }
        market.votes.insert(sender, (price.0.into(), key, now));
        self.oracles.insert(sender, true);
        if self.oracles.values().filter(|&&counts| counts).count() > 1 {
            let least =
                self.controls.ages.entry(sender).or_default().entry(now / 10_000).or_insert(i128::MAX);
            *least = (i128::from(now) - i128::from(key.created())).min(*least);
        }
        if let Some((price, ran, made)) = agreed(
            &market.votes,
            &self.oracles,
            &self.controls.ages,
            (market.mark, market.leverage, market.priced_at),
            now,
        ) {
            market.heard_at = price.map_or(market.heard_at, |_| ran);
            market.hear(price, now, made);
        }
        Ok(())
    }

    pub fn begin_seal(&mut self, seal: Seal) {
        let (controls, now) = (&mut self.controls, self.now);
        let before = controls.traded_at.unwrap_or(now);
        let is_outage = now - before > 1_000 && now - before > seal.outage_ms.into();
        for outage in [if is_outage { now - before } else { 0 }, seal.blocked_ms.into()] {
            if outage > 0 {
                controls.reopens = controls.reopens.max(now.saturating_add(outage.clamp(2_000, 60_000)));
            }
        }
        if is_outage || seal.blocked_ms > 0 {
            let began = if is_outage { before } else { now }.min(now - u64::from(seal.blocked_ms));
            let newest = controls.newest.entry("reopen".into()).or_default();
            *newest = Key::new(began, 0).max(*newest);
        }
        if seal.trading {
            controls.traded_at = Some(now);
        }
        controls.disks_full = seal.disks_full;
        controls.unconfirmed = seal.clock == clock::ClockState::Unconfirmed;
        controls.pause.follow(!controls.stopped && !controls.unconfirmed && !controls.disks_full, now);
    }

    pub fn tend_markets(&mut self) {
        let now = self.now;
        for market in &mut self.markets {
            market.was_stale = market.is_stale(now);
            market.replaced.retain(|&(_, at)| now < at.saturating_add(3_600_000));
            market.leverage =
                market.replaced.iter().map(|it| it.0).fold(market.spec.max_leverage.into(), i128::max);
            if market.priced_at > 0 || market.delisted {
                market.pause.follow(market.delisted || !market.halted && !market.is_stale(now), now);
            }
        }
    }

    /// How far beyond the mark the impact size reaches, among the orders on `side`.
    fn premium(&self, id: MarketId, side: Side) -> i128 {
        let market = self.market(id);
        let by_value = ceil(200_000_000 * i128::from(market.spec.max_leverage), market.lot());
        let impact = by_value.max(10).max(self.open_interest(id) / 1000);
        let orders = self.open.iter().map(|open| open.order).filter(|it| (it.market, it.side) == (id, side));
        let orders: Vec<(i128, i128)> = orders
            .map(|it| (direction(side) * (i128::from(it.price.0) - market.mark), it.size.0.into()))
            .collect();
        let depth = |beyond: i128| orders.iter().filter(|it| it.0 >= beyond).map(|it| it.1).sum::<i128>();
        orders.iter().map(|it| it.0).filter(|&beyond| depth(beyond) >= impact).fold(0, i128::max)
    }

    pub fn fund(&mut self, last_seal: u64) {
        let now = self.now;
        for id in self.market_ids() {
            if now / 5_000 != last_seal / 5_000
                && self.check_trading(id).is_ok()
                && now >= self.controls.reopens
                && !self.market(id).is_unsettled
            {
                let beyond = self.premium(id, Side::Buy) - self.premium(id, Side::Sell);
                let market = self.market_mut(id);
                market.premiums.push(beyond.min(market.mark) * 1_000_000_000 / market.mark);
            }
        }
        self.controls.is_funding_due |= now / 3_600_000 != last_seal / 3_600_000;
        if self.controls.disks_full || !std::mem::take(&mut self.controls.is_funding_due) {
            return;
        }
        let mut charged = self.market_ids();
        charged.retain(|&id| !self.market(id).premiums.is_empty() && !self.market(id).delisted);
        let mut owed_by_lot = BTreeMap::new();
        for &id in &charged {
            let market = self.market_mut(id);
            let rate = market.hourly_rate() * market.premiums.len().min(720) as i128 / 720;
            (market.last_funding, market.premiums) = ((rate, now), vec![]);
            let price = market.firm_price();
            let owed = price * market.tick() * rate;
            market.settled += owed;
            market.is_unsettled = if market.is_frozen { market.moved() != 0 } else { market.is_unsettled };
            owed_by_lot.insert(id, owed);
            let (per_lot, price) = (Money(owed / 1_000_000_000), Price(price as u32));
            self.records.push(Record::Funding { market: id, per_lot });
            self.records.push(Record::FundingRate { market: id, rate_ppb: rate as i64, price });
        }
        for account in (0..self.accounts.len() as u32).map(AccountId) {
            for &market in &charged {
                let account = self.holder(account, market);
                let (size, rate) = (self.size(account, market), self.market(market).last_funding.0);
                let owed = ceil(size * owed_by_lot[&market], 1_000_000_000);
                self.credit(
                    account,
                    -owed,
                    Cause::Funding { market, size: size as i64, rate_ppb: rate as i64 },
                );
                self.fees += owed;
            }
        }
    }
}
