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
            Self::Handshake(slot) => Self::BASE + 4 * slot + 1,
            Self::Link { slot, channel } => Self::BASE + 4 * slot + 2 + channel,
        })
    }

    pub(crate) fn of(token: Token) -> Self {
        match token.0.checked_sub(Self::BASE) {
            None => Self::Role,
            Some(0) => Self::Alarm,
            Some(4) => Self::Listener,
            Some(code) if code % 4 == 1 => Self::Handshake(code / 4),
            Some(code) => Self::Link { slot: code / 4, channel: code % 2 },
        }
    }
}

pub(crate) const BOTH_WAYS: Interest = Interest::READABLE.add(Interest::WRITABLE);

/// A wait that finds events ready takes less than this, and a microsecond for each.
const SLEEP_US: Micros = 20;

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
        // A timer set for earlier stays: one early wake-up is cheaper than a system call every turn.
        if sleep && (self.armed_us <= now_us || deadline_us < self.armed_us) {
            self.armed_us = deadline_us.min(now_us + 1_000_000);
            let at = Expiration::OneShot(Duration::from_micros(self.armed_us).into());
            self.timer.set(at, TimerSetTimeFlags::TFD_TIMER_ABSTIME)?;
        }
        match self.poll.poll(&mut self.events, (!sleep).then_some(Duration::ZERO)) {
            Ok(()) => {
                let sockets = self.events.iter().filter(|event| event.token() != Owner::Alarm.token());
                ready.extend(sockets.map(Readiness::from));
                let (woke_us, events) = (mono_us(), self.events.iter().count());
                // Any event ends a sleep at once, unless the process is held up. That shows only past its timer.
                let has_slept = sleep && woke_us > now_us + SLEEP_US + events as Micros;
                self.unseen_since_us = if has_slept { woke_us.min(self.armed_us) } else { self.reported_us };
                if events < self.events.capacity() {
                    self.reported_us = woke_us;
                }
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
