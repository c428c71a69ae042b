# The ledger found room in a flood

## The problem

`cheat-orders` admitted 110% of its capacity, and broke `unfair` about 50 times. Its last recorded pass was before 0.4.0.

## Finding it

| guess | what showed it wrong |
|---|---|
| Early orders or shorter blocks caused it | The model in virtual time has neither, and gave 110.8% with blocks of 12, 25 and 50 ms alike |
| Debts are forgiven because copies are too old to refuse | That happens on a starved machine, where I first traced it. That trace said nothing of a quiet one |

The quoters' takes meet their own quotes, so one in a few dozen is cut. I gave the model such takes, and counted in the ledger why each copy ran.
For four seconds it kept to the capacity. From then on every quote ran because *the venue had room*, and 6,500 a second of their debts were forgiven.

A holder whose takes are cut is [paid by its own clock](a-flooders-clock.md), so all of its takes run on credit. What runs on credit is left out of the ledger's
`excess`, since as a rule it makes up for a stall. Workers pass only about 1.3 shares of a flood. Without the takes, that was less than the capacity, and the excess drained.

## The options

| option | verdict |
|---|---|
| Count a flooder's credit in the excess | Not built. It runs for each copy, so each would have to know the rules in effect |
| **No room while there is a flooder** | Chosen. A flooder takes all that it is given, which the payments assume already. The figure is set between commits, so no stored state is added |

It is part of rules 6. The model now stays within 3% of the capacity. `cheat-orders` exited 0 in three runs of three on a 32-core machine, with 6.4, 0.1 and 0.0% stolen.
It admitted 59,000 to 60,000 copies in every second but the first.

## The admitted count

`tidewater_admission_admitted_total` drifted for another reason. Each worker counted a copy as it judged it, and only the first worker counted at all. So the totals were wrong whenever
a second worker's attempt decided the copy's end. More messages between gateways and workers could have corrected each case. But a gateway already gives each copy exactly one verdict, so both
counters moved there, and the workers' corrections are deleted. Workers still list who is throttled.
