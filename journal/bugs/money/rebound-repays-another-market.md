# A rebound in one market repaid another market's backer

**Found by** an independent test of the fixes to pledges, by a model that had not written them.

**How it showed.** A hedged account lost in two open markets during a halt, and the first came back. Its winner lost 115,700 of its
deposit at its entry price, and a thinner one was closed though sound.

**Cause.** *Sparing.* An account that was solvent only with its profit in a halted market kept its open positions, and their winners
pledged its deficit and kept theirs. Every later price then changed the deficit, so the engine had to choose whom to repay and whom to
ask next, among holders who came and went. Each order of repaying had a path of prices on which somebody who had gained nothing was
left with the pledge: [jitter, or a rise and a fall](jitter-moves-a-pledge.md), a rebound in one of two markets, or
[one with a backlog](rebound-closes-a-sound-backer.md).

**Fix.** Nobody is spared. Negative frozen equity is deleveraged in the open markets at once, which was already the rule whenever
sparing failed. A winner pays as its lots close, between the mark and the settled value, and afterwards can only get money back. So
it loses at most its profit from the move that caused the deficit, whatever prices follow. Unpaid pledges and their layers are gone.

Sparing was added for [a solvent account that was closed and kept the fund's money](doubt-taken-for-a-deficit.md). That money
is now given back, as far as the halted market pays. The halt still [holds back no open market](halt-holds-back-open-markets.md).

**Cost.** An account that is hedged in a frozen market loses its open positions if a jump, or a drift with no book, takes all that
it has without that hedge. Its counterparties' lots close too, also if the price then comes back, and they wait for what they gave
up until the halt ends. An operator who resumes several markets should do so within 2 s, before liquidation begins in the first.

**Test.** In `money::pledges`: `losses_in_two_markets_and_a_rebound_in_one_cost_neither_winner_its_deposit`,
`a_rise_and_a_fall_move_no_pledge_to_a_later_winner` and `no_backlog_gets_a_sound_backer_closed`, whose courses all failed with sparing.
The tests that asserted sparing now assert what the accounts are left with. After every block, the money search demands that the fund
collects only from a debtor.
