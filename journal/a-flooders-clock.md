# A flooder of takes is paid by its own clock

## The problem

`unfair` goes by when copies were sent, and the ledger paid debts as time passed. In a run of `costly`, the takes that were sent in
0.3 s at the start of the sweep got 1.2 million, where 450,000 were due. Four equal flooders of grants then got almost nothing for 1.8 s.

In virtual time, four equal flooders got from 86 to 126% of their part of some 2 s around a stall of 150 ms, and from 60 to 149% around one
of 800 ms. The older test missed most of that, since its one window held the whole stall. Debts run out in a stall, so the level rises
to a lone holder's, and the first takes get all. Other classes are spared, since workers thin them by list price as they arrive.

## Options

| option | verdict |
|---|---|
| Bound the whole class by arrival | Not built. Each holder still has a lone one's credit, so whoever sends most often wins |
| Pay only when a copy needs it, up to its arrival | Not built. Figures would change inside a commit, and grants would still take the share of takes that wait for a seal |
| **Go on paying a flooder, but hold its payments until its copies of that time come** | Chosen. The level stays right, and nothing changes until a take is cut |

The price is a second kind of credit, and up to 1,024 small rows in the state while takes are being cut.

## Wrong guesses

Figures are the least and the most, in any 2 s, of the capacity's use and of flooders' parts of their mean.

| guess | what showed it |
|---|---|
| One clock will do: the newest take that has run | Light takes pass heavy lanes, and ended the floods that waited there: 0.81 |
| All arrears can come out of what is held | Takers that were always 400 ms late lived on credit, and left the others 0.14. Now only what was held in a silence pays |
| Arrears can come out in proportion to what is held | Grants have spent theirs by then: 1.25. Now each flooder pays by weight |
| What was held for a flood that has stopped can lapse | If it stopped as a stall of 1.2 s began, 0.59 of the capacity was used. Now the other flooders get it |
| A flood can end while its takes wait | They each got the new, larger allowance: 1.17 |
| A flood can begin at the first cut | After an idle time each kept a lone holder's credit. Now floods begin from the next commit |
| Its clock can lead arrivals by the usual delay | Where copies came sooner, it leapt in a stall, which ended the flood and lost 300 ms of 800 |

## Results

`stalled_takes.rs` stops commits, seals or heavy lanes, once for up to 1.2 s or again and again. Four flooders alone stay within 3%. They stay within
10% beside floods of grants or quotes, holders within their shares, and floods that start or stop.

One case is left. After 0.8 or 1.2 s with no commit, grants are judged together with the quotes that waited too, before the ledger knows how much those take.
Parts then range from 0.86 to 1.13, or 0.80 to 1.18 (`known_issue_grants_and_costly_takes_*`). Such a gap is a fault, or breaks `stalled`.

## Real processes

Around a freeze of the primaries for 0.8 s, four takers got 9,996 to 10,032 of their 10,000. Before, they got 10,856 to 11,252.

**`costly` still fails**, in one run each: `unfair` was 238 before, and 168 after. Before the sweep, flooders now get nearly the same in every 100 ms. In it, blocks
last up to 264 ms, probes wait 1.2 s at p99, and the worst 2 s admit 60% of the ceiling. None admits over 110% now. Shares are still uneven: one flooder got 161,000 in 100 ms, and
grants almost nothing for 2 s. I suspect that heavy lanes are released unevenly, so that one holder's copies end the flood of another whose copies still wait. The
test in virtual time stops all heavy lanes together, so that is the next case to add.
