# Bugs: margin, liquidation and deficits

| what went wrong | entry |
|---|---|
| No alert noticed an oracle that was wrong for under 10 s | [alerts-miss-a-short-slip](alerts-miss-a-short-slip.md) |
| When two markets jumped together, a bankrupt account was closed against another, and the fund or a bystander paid | [bankrupt-closed-against-bankrupt](bankrupt-closed-against-bankrupt.md) |
| A bankrupt hedger handed the leg that was about to win to the best order | [bankrupt-hedger-hands-over-its-leg](bankrupt-hedger-hands-over-its-leg.md) |
| A bankrupt hedger waited for as long as a slide lasted | [bankrupt-waits-out-a-slide](bankrupt-waits-out-a-slide.md) |
| A trader could give its equity away before the hour's funding reached it | [closing-ahead-of-funding](closing-ahead-of-funding.md) |
| A crash in two markets closed a third that had moved by a tick | [crash-elsewhere-closes-a-calm-market](crash-elsewhere-closes-a-calm-market.md) |
| Bankrupt accounts in a halted market put another market's deficit on one winner | [crowd-elsewhere-makes-one-piece](crowd-elsewhere-makes-one-piece.md) |
| Orders that were already cancelled set the funding rate | [dead-orders-set-funding](dead-orders-set-funding.md) |
| A debtor gave away the leg that was about to pay its pledge | [debtor-gives-away-its-pending-gain](debtor-gives-away-its-pending-gain.md) |
| A debtor could lose what it owed to a friend | [debtor-loses-its-debt-to-a-friend](debtor-loses-its-debt-to-a-friend.md) |
| A deficit of 1 took 10,000 from the winner | [deficit-of-1-takes-10000](deficit-of-1-takes-10000.md) |
| A delay made a slip of 300 ms look a second long, and a sound account was liquidated | [delay-stretches-a-slip](delay-stretches-a-slip.md) |
| When deleveraging took more than one block, a hedged account could spend profit that was about to be taken back | [delayed-deleveraging](delayed-deleveraging.md) |
| Rounding to a tick, or a deficit from funding, closed positions further from the mark than their market had moved | [deleveraging-past-the-move](deleveraging-past-the-move.md) |
| A delisting liquidated an account's positions in other markets | [delisting-liquidates-other-markets](delisting-liquidates-other-markets.md) |
| A loser below maintenance margin let a winner out of its share | [distressed-loser-lets-a-winner-out](distressed-loser-lets-a-winner-out.md) |
| Doubt spread through only three markets in a block, and the winner of the next could leave | [doubt-stops-at-the-fourth-market](doubt-stops-at-the-fourth-market.md) |
| Profit in doubt was counted as nothing when money moved for good, so sound accounts were paid by outsiders | [doubt-taken-for-a-deficit](doubt-taken-for-a-deficit.md) |
| A deficit in a halted market is paid by a market that never jumped | [drift-in-a-halt-drains-cover](drift-in-a-halt-drains-cover.md) |
| A cross position could not be closed by a market order with a wide slippage | [far-limit-bars-a-cross-close](far-limit-bars-a-cross-close.md) |
| Closing orders with a far limit walked the book for nothing, or paid for a rejection | [far-limit-walks-the-book](far-limit-walks-the-book.md) |
| After the clock was set back, an hour's funding could pass its cap | [funding-past-its-cap](funding-past-its-cap.md) |
| A gain in a halted market made an account look safe just before it was liquidated | [gain-in-a-halt-hid-a-liquidation](gain-in-a-halt-hid-a-liquidation.md) |
| A halt held back an open market that had no cover | [halt-holds-back-open-markets](halt-holds-back-open-markets.md) |
| In a halt, an account that was sound at both prices was liquidated | [halt-liquidates-a-sound-account](halt-liquidates-a-sound-account.md) |
| A halt can move a deficit from an owner's other accounts to an outsider | [halt-moves-an-owners-deficit](halt-moves-an-owners-deficit.md) |
| One bankrupt lot in a halted market can stall the whole venue | [halt-stalls-every-block](halt-stalls-every-block.md) |
| One uptick made a halted market bear another's deficit, though it ended where it began | [halted-market-pays-for-an-uptick](halted-market-pays-for-an-uptick.md) |
| A hedged winner is liquidated while its pledge is out | [hedged-backer-is-sold](hedged-backer-is-sold.md) |
| A hedger gave its winning leg to a friend while a price was pending | [hedger-hands-over-its-winning-leg](hedger-hands-over-its-winning-leg.md) |
| An owner's hedge in its 101st account escaped its deficit | [hundred-and-first-account-escapes](hundred-and-first-account-escapes.md) |
| An owner on both sides gained from a jump by isolating its positions | [isolated-loser-spares-its-owner](isolated-loser-spares-its-owner.md) |
| Jitter in an open market moved a pledge onto a later winner | [jitter-moves-a-pledge](jitter-moves-a-pledge.md) |
| When one oracle fell silent, another's lagging clock held the mark | [lagging-oracle-holds-a-jump](lagging-oracle-holds-a-jump.md) |
| A large ring of bankrupt hedgers settled slowly, and left its dust with one member | [large-ring-is-slow-and-uneven](large-ring-is-slow-and-uneven.md) |
| A bankrupt position was sold at the last price that there is, and its account stayed negative for good | [limit-beyond-the-last-price](limit-beyond-the-last-price.md) |
| A maker paid its fee on a liquidation's fill | [maker-pays-in-a-liquidation](maker-pays-in-a-liquidation.md) |
| Thousands of bankrupt hedgers waited out a slide, a few hundred at a time | [many-bankrupts-wait-in-turn](many-bankrupts-wait-in-turn.md) |
| One bankrupt lot in a halted market stopped opening trades in all markets, if many accounts held its other side | [many-positions-freeze-every-market](many-positions-freeze-every-market.md) |
| An order needed margin for a fee that its holder does not pay | [margin-for-a-fee-that-is-not-paid](margin-for-a-fee-that-is-not-paid.md) |
| With one of three oracles silent, or four sound ones, the mark stood still through a slide | [mark-stands-still-in-a-slide](mark-stands-still-in-a-slide.md) |
| A stop that was placed as isolated could open as cross | [mode-changes-under-a-stop](mode-changes-under-a-stop.md) |
| A price that was 1.2% wrong for 50 ms liquidated a sound account | [near-slip-liquidates](near-slip-liquidates.md) |
| After a cut in leverage, one more lot liquidated an isolated position | [one-lot-liquidates-in-the-notice](one-lot-liquidates-in-the-notice.md) |
| A pair traded with itself to put its part of a deficit on an outsider | [pair-trades-to-go-last](pair-trades-to-go-last.md) |
| Who bore a deficit depended on the path of prices in a halt | [path-of-prices-in-a-halt](path-of-prices-in-a-halt.md) |
| A pledge outlives its loss, and pays for markets where a group is alone | [pledge-outlives-its-loss](pledge-outlives-its-loss.md) |
| Each paid pledge finds a new quarter of the fund | [pledges-pass-the-quarter](pledges-pass-the-quarter.md) |
| Market-maker protection did not stop a block's liquidations from filling the maker | [protection-ignored-by-liquidations](protection-ignored-by-liquidations.md) |
| A mark that fell and came back while liquidation waited took another market's deficit | [rebound-blames-the-wrong-market](rebound-blames-the-wrong-market.md) |
| A rebound closed a sound backer just before it got its pledge back | [rebound-closes-a-sound-backer](rebound-closes-a-sound-backer.md) |
| A rebound in one market repaid another market's backer | [rebound-repays-another-market](rebound-repays-another-market.md) |
| Accounts that a price had saved still counted as bankrupt | [recovered-accounts-count-as-bankrupt](recovered-accounts-count-as-bankrupt.md) |
| A tier that had been removed liquidated a sound account | [removed-tier-liquidates](removed-tier-liquidates.md) |
| Resuming a market while its price was pending forgave a pledge | [resume-forgives-a-pledge](resume-forgives-a-pledge.md) |
| Two accounts hedged against each other kept every pledge from standing | [ring-is-never-pledged](ring-is-never-pledged.md) |
| A ring of pledges repaid its members ahead of an outsider | [ring-repays-the-owner-first](ring-repays-the-owner-first.md) |
| Rounding took a few millionths beyond a spent cover | [fills-rounded-up-for-nothing](fills-rounded-up-for-nothing.md) |
| The fund paid a millionth in a market that had no cover | [rounding-became-cover](rounding-became-cover.md) |
| One wrong price during a jump liquidated a sound hedge | [slip-in-a-jump-liquidates](slip-in-a-jump-liquidates.md) |
| A slip of 0.3 s took 44% of a maker's deposit, in a market with no positions | [slip-in-a-market-with-no-positions](slip-in-a-market-with-no-positions.md) |
| A slow fall in a halt used up the pledges with 3,000 bankrupt accounts | [slow-fall-uses-up-the-pledges](slow-fall-uses-up-the-pledges.md) |
| Two accounts worth 53 stopped opening trades in an open market, for as long as another was halted | [small-account-freezes-open-markets](small-account-freezes-open-markets.md) |
| An agent that might hold 200 moved 95,000 of margin | [small-agent-moves-all-margin](small-agent-moves-all-margin.md) |
| A small deficit went back and forth between two hedged accounts, and held their markets for hundreds of blocks | [small-deficit-goes-back-and-forth](small-deficit-goes-back-and-forth.md) |
| A payment of 4 erased 19,900 of a market's cover | [small-payment-erases-the-cover](small-payment-erases-the-cover.md) |
| Ten small prices in 5 ms moved the mark by 11%, and liquidated a sound account | [small-steps-pass-the-price-guard](small-steps-pass-the-price-guard.md) |
| A stale market made a close in another market fail whole | [stale-market-rejects-a-close](stale-market-rejects-a-close.md) |
| A short in a stale market was covered only up to a doubling | [stale-short-covers-only-a-doubling](stale-short-covers-only-a-doubling.md) |
| Another's stop let one winner out of its share of a deficit | [stop-lets-a-winner-out](stop-lets-a-winner-out.md) |
| A transfer that added margin ran after the liquidation that it was to prevent | [top-up-ran-after-liquidation](top-up-ran-after-liquidation.md) |
| While its market was stale, a loser moved its money out by trades | [trades-pass-the-stale-guard](trades-pass-the-stale-guard.md) |
| Two wrong oracles of five set a new market's mark | [two-of-five-oracles-set-the-mark](two-of-five-oracles-set-the-mark.md) |
| Two owners on opposite sides gain from a jump, at other traders' cost | [two-owners-on-opposite-sides](two-owners-on-opposite-sides.md) |
| Stops and tiers kept the mistakes of rules 4 after the upgrade | [upgrade-keeps-old-stops-and-tiers](upgrade-keeps-old-stops-and-tiers.md) |
| A stop for the whole position showed a size that it would not trade | [whole-stop-shows-a-remainder](whole-stop-shows-a-remainder.md) |
| The margin view showed money as withdrawable that was not | [withdrawable-was-not](withdrawable-was-not.md) |
| A mark that wobbled in a halt moved an owner's own pledge onto the fund | [wobble-moves-a-pledge-to-the-fund](wobble-moves-a-pledge-to-the-fund.md) |
| A loser's liquidation removed a winner's stop | [liquidation-removed-a-winners-stop](liquidation-removed-a-winners-stop.md) |
| One wrong price after a fall closed winners past a bid | [rebound-skipped-the-book](rebound-skipped-the-book.md) |
| A new market traded at the typed price before any oracle had priced it | [new-market-traded-with-no-oracle](new-market-traded-with-no-oracle.md) |
| A payment of rules 4 was paid again, and a stop of rules 4 went with a switch | [rules-4-left-payments-and-stops-unnoted](rules-4-left-payments-and-stops-unnoted.md) |
| An account with 1,022 positions was not liquidated, and that was right | [a-wide-account-was-not-liquidated](a-wide-account-was-not-liquidated.md) |
| One owner's repeated `close` kept another customer's breached position open | [closes-put-off-others-closings](closes-put-off-others-closings.md) |
| A closing went on by terms, or for a position, that had gone | [closings-outlived-their-cause](closings-outlived-their-cause.md) |
| A later closing took the place of an earlier one | [closings-replaced-each-other](closings-replaced-each-other.md) |
| One wrong oracle of three opened a stale or new market at its own price | [one-wrong-oracle-opened-a-stale-market](one-wrong-oracle-opened-a-stale-market.md) |
| Resting orders filled past an agent's total value | [resting-orders-passed-a-total-value](resting-orders-passed-a-total-value.md) |
| A lost laptop's keys still logged in after the manual's steps | [a-lost-laptops-keys-still-logged-in](a-lost-laptops-keys-still-logged-in.md) |
| Any user of the machine could trade the accounts of `up` | [any-user-could-trade-the-demo](any-user-could-trade-the-demo.md) |
| `status` said nothing of a lone oracle | [status-hid-a-lone-oracle](status-hid-a-lone-oracle.md) |
