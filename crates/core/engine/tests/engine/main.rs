mod equivalence;
mod generate;
mod reference;
mod scale;
mod script;
mod snapshots;
mod timers;
mod venue;
