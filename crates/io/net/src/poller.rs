//! Sleeps until a socket is ready, another thread calls, or a deadline passes, to the microsecond.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tidewater_types::Micros;

use crate::mono_us;

/// Ends the loop's sleep, from any thread.
pub type Wake = Arc<dyn Fn() + Send + Sync>;

/// What happened to one socket. Events are edges: none comes again until the socket would block.
#[derive(Clone, Copy, Debug)]
pub struct Readiness {
    pub token: Token,
    pub readable: bool,
    pub writable: bool,
    /// The other end has closed, or the connection has failed.
    pub closed: bool,
}

impl From<&mio::event::Event> for Readiness {
    fn from(event: &mio::event::Event) -> Self {
        Self {
            token: event.token(),
            readable: event.is_readable(),
            writable: event.is_writable(),
            closed: event.is_read_closed() || event.is_error(),
        }
    }
}

/// Whose socket a token names.
#[derive(Clone, Copy)]
pub(crate) enum Owner {
    /// The role's own, with any token below 2^62.
    Role,
    /// The timer and the waker, whose only job is to end the sleep.
    Alarm,
    Listener,
    Datagrams(usize),
    Handshake(usize),
    Link {
        slot: usize,
        channel: usize,
    },
}

impl Owner {
    const BASE: usize = 1 << 62;

    pub(crate) fn token(self) -> Token {
        Token(match self {
            Self::Role => 0,
            Self::Alarm => Self::BASE,
            Self::Listener => Self::BASE + 4,
            Self::Datagrams(place) => Self::BASE + 4 * place + 8,
            Self::Handshake(slot) => Self::BASE + 4 * slot + 1,
            Self::Link { slot, channel } => Self::BASE + 4 * slot + 2 + channel,
        })
    }

    pub(crate) fn of(token: Token) -> Self {
        match token.0.checked_sub(Self::BASE) {
            None => Self::Role,
            Some(0) => Self::Alarm,
            Some(4) => Self::Listener,
            Some(code) if code % 4 == 0 => Self::Datagrams(code / 4 - 2),
            Some(code) if code % 4 == 1 => Self::Handshake(code / 4),
            Some(code) => Self::Link { slot: code / 4, channel: code % 2 },
        }
    }
}

pub(crate) const BOTH_WAYS: Interest = Interest::READABLE.add(Interest::WRITABLE);

/// A shorter time between two waits is not worth a system call.
const UNWATCHED_US: Micros = 200;

/// An event loop with no links. Sockets may be registered with any token below 2^62.
pub struct Poller {
    poll: Poll,
    events: Events,
    /// The timeout of `epoll_wait` is in milliseconds, which is a whole pace.
    timer: TimerFd,
    armed_us: Micros,
    wake: Wake,
    /// All that was ready by then has been reported.
    reported_us: Micros,
    unseen_since_us: Micros,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let timer =
            TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC)?;
        let alarm = Owner::Alarm.token();
        poll.registry().register(&mut SourceFd(&timer.as_fd().as_raw_fd()), alarm, Interest::READABLE)?;
        let waker = Waker::new(poll.registry(), alarm)?;
        let wake = Arc::new(move || waker.wake().expect("an open eventfd takes every write"));
        Ok(Self {
            poll,
            events: Events::with_capacity(1024),
            timer,
            armed_us: 0,
            wake,
            reported_us: mono_us(),
            unseen_since_us: 0,
        })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn waker(&self) -> Wake {
        self.wake.clone()
    }

    /// The earliest time at which what the last wait reported can have happened. Until then the thread was watching.
    pub fn unseen_since_us(&self) -> Micros {
        self.unseen_since_us
    }

    /// Appends what is ready to `ready`. It may return early, with nothing.
    pub fn wait(&mut self, deadline_us: Micros, ready: &mut Vec<Readiness>) -> io::Result<()> {
        let now_us = mono_us();
        let sleep = deadline_us > now_us;
        // A sleep that ends at once would not show whether its events came just now, or while nobody watched.
        if !sleep || now_us > self.reported_us + UNWATCHED_US {
            self.unseen_since_us = self.reported_us;
            if self.poll(Some(Duration::ZERO), now_us, ready)? || !sleep {
                return Ok(());
            }
        }
        // A timer set for earlier stays: one early wake-up is cheaper than a system call every turn.
        if self.armed_us <= now_us || deadline_us < self.armed_us {
            self.armed_us = deadline_us.min(now_us + 1_000_000);
            let at = Expiration::OneShot(Duration::from_micros(self.armed_us).into());
            self.timer.set(at, TimerSetTimeFlags::TFD_TIMER_ABSTIME)?;
        }
        // Any event ends a sleep at once, unless the process is held up. That shows only past its timer.
        self.poll(None, self.armed_us, ready)?;
        self.unseen_since_us = self.reported_us;
        Ok(())
    }

    /// Says whether anything happened, an alarm or a signal included. The process may be held up just after the
    /// kernel has looked, so it is not taken to have looked later than `latest_us`.
    fn poll(
        &mut self,
        timeout: Option<Duration>,
        latest_us: Micros,
        ready: &mut Vec<Readiness>,
    ) -> io::Result<bool> {
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(true),
            result => result?,
        }
        let sockets = self.events.iter().filter(|event| event.token() != Owner::Alarm.token());
        ready.extend(sockets.map(Readiness::from));
        if self.events.iter().count() < self.events.capacity() {
            self.reported_us = if timeout.is_some() { latest_us } else { latest_us.min(mono_us()) };
        }
        Ok(!self.events.is_empty())
    }
}
