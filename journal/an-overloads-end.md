# The windows that reach past an overload's end

## The problem

In three runs of `overrun`, a maker got up to 13% over its bound in windows that reach just past the flood's end. `overloads_end.rs` shows the same in
virtual time: 200 flooders stop, and the busiest of 40 makers gets 113% of its sliced part.

## The cause

Workers see the end 100 ms late, and the level then rises from 160 a second to over 5,000 within 50 ms. In that one slice everybody is first held to 160,
and then gets all that it sends. So small makers have lost a few copies, and the busiest has gained hundreds. The contract splits what the slice admitted as
if one level had held throughout, which gives the small makers all of theirs and the busiest less. That slice is half of all that the busiest got in the 2 s.

No holder gets another's share at any moment. But a refusal is final, so the venue cannot make the slice even afterwards.

## Options

The level cannot rise only between slices, since the venue does not know where those begin. So workers were made to raise it slowly. Each row
has three floods, which end at different points of a slice.

| the level may double in | the busiest maker's most, of its sliced part | the least capacity used, if one flooder is left |
|---|---|---|
| No time | 115% | 96% |
| 20 ms | 111% | 92% |
| 40 ms | 111% | 86% |
| 80 ms | 105% | 74% |

No row keeps both halves of `unfair`, and each throttles makers for longer when there is room. So none was kept.

It is open, as `known_issue_the_busiest_maker_gets_only_its_sliced_part_as_a_flood_ends`.
