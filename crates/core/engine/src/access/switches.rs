//! Dead-man switches. A sender has a plain one, and one for each client that asks. Any of them ends all of its orders.

use std::mem;

use tidewater_types::orders::{ClientSwitch, MAX_CLIENT_SWITCHES};
use tidewater_types::{HolderId, Key, Rejection, SenderId, UnixMillis};

use super::client_switches::SwitchRow;
use super::senders::Senders;

impl Senders {
    pub fn set_dead_man(
        &mut self,
        sender: SenderId,
        key: Key,
        ClientSwitch { client, at }: ClientSwitch,
        latest_heeded: UnixMillis,
    ) -> Result<(), Rejection> {
        let is_overtaken = |by: Key| key < by && by.created() <= latest_heeded;
        if client == 0 {
            if is_overtaken(self.table[sender.0].dead_man_key) {
                return Err(Rejection::Superseded);
            }
            self.table.update(sender.0, |row| row.dead_man_key = key);
            self.move_plain_switch(sender, at);
            return Ok(());
        }
        let [own, of_all] = [client, 0].map(|it| self.clients.get(sender, it));
        if [own, of_all].into_iter().flatten().any(|row| is_overtaken(row.key)) {
            return Err(Rejection::Superseded);
        }
        let is_one_more = at.is_some() && own.is_none_or(|row| row.at.is_none());
        if is_one_more && self.clients.armed(sender).count() >= MAX_CLIENT_SWITCHES {
            return Err(Rejection::OutOfRange);
        }
        self.put_client_switch(SwitchRow { sender, client, at, key });
        Ok(())
    }

    /// Disarms the clients' switches whose keys do not overtake this one, and bars those on their way.
    pub fn disarm_clients(&mut self, sender: SenderId, key: Key, latest_heeded: UnixMillis) {
        self.disarm_clients_if(sender, |row| row.key < key || row.key.created() > latest_heeded);
        self.clients.put(SwitchRow { sender, client: 0, at: None, key });
    }

    pub fn has_switch(&self, sender: SenderId) -> bool {
        self.table[sender.0].dead_man.is_some() || self.clients.armed(sender).next().is_some()
    }

    /// Leaves the sender as if it had never set one.
    pub fn forget_switches(&mut self, sender: SenderId) {
        self.move_plain_switch(sender, None);
        self.table.update(sender.0, |row| row.dead_man_key = Key::default());
        self.disarm_clients_if(sender, |_| true);
        self.clients.remove_all(sender);
    }

    /// Disarms the due switches of the sender whose turn it is, and returns the latest of their times.
    pub fn pop_dead_man(&mut self, turn: &mut HolderId) -> Option<(UnixMillis, SenderId)> {
        let (_, (sender, _)) = self.switches.next(turn)?;
        Some((self.take_switches_before(sender, self.switches.now())?, sender))
    }

    /// Disarms the sender's switches whose times are before `end`, and returns the latest of those.
    pub fn take_switches_before(&mut self, sender: SenderId, end: UnixMillis) -> Option<UnixMillis> {
        let latest = self.switch_before(sender, end)?;
        if self.table[sender.0].dead_man.is_some_and(|at| at < end) {
            self.move_plain_switch(sender, None);
        }
        self.disarm_clients_if(sender, |row| row.at < Some(end));
        Some(latest)
    }

    /// The latest time of the sender's switches that are due and wait for their turn.
    #[inline(always)]
    pub fn overdue_switch(&self, sender: SenderId) -> Option<UnixMillis> {
        if self.switches.any_due() { self.switch_before(sender, self.switches.now()) } else { None }
    }

    /// The latest time before `end`, which has passed, to which one of the sender's switches is set.
    #[inline]
    pub fn switch_before(&self, sender: SenderId, end: UnixMillis) -> Option<UnixMillis> {
        let row = self.switches.any_due().then(|| self.table.get(sender.0))??;
        row.dead_man.filter(|&at| at < end).max(self.clients.latest_before(sender, end))
    }

    fn disarm_clients_if(&mut self, sender: SenderId, is_meant: impl Fn(&SwitchRow) -> bool) {
        let armed = self.clients.armed(sender).filter_map(|(_, client)| self.clients.get(sender, client));
        for row in Vec::from_iter(armed.filter(is_meant)) {
            self.put_client_switch(SwitchRow { at: None, ..row });
        }
    }

    fn put_client_switch(&mut self, row @ SwitchRow { sender, client, at, .. }: SwitchRow) {
        self.move_timer((sender, client), self.clients.get(sender, client).and_then(|it| it.at), at);
        self.clients.put(row);
    }

    fn move_plain_switch(&mut self, sender: SenderId, at: Option<UnixMillis>) {
        let before = self.table.update(sender.0, |row| mem::replace(&mut row.dead_man, at));
        self.move_timer((sender, 0), before, at);
    }

    fn move_timer(&mut self, id: (SenderId, u32), from: Option<UnixMillis>, to: Option<UnixMillis>) {
        let holder = self.table[id.0.0].identity.holder;
        from.into_iter().for_each(|from| self.switches.remove(holder, from, id));
        to.into_iter().for_each(|to| self.switches.insert(holder, to, id));
    }
}
