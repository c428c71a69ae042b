//! A candidate that lacks the highest vote among those who would promise it.

use crate::replica::check;

/// `e` could not lead, since it hears only `b`.
#[test]
fn a_hub_adopts_the_vote() {
    check(
        "
        a  | [a1.2] lost x
        b* |
        c  | ? spoke      | later b2
        d  | ? spoke      | later b2
        e  | a1.2 ? spoke | later b2
        f  | x
        g  | x
        ",
        "b2, leads from a1.2",
    );
}

#[test]
fn one_gives_up_if_only_a_replica_that_has_not_caught_up_could_make_it_four() {
    check(
        "
        a  | [a1.2,c1] | a1.2 x
        b* |
        c  | then b2
        d  | then b2
        e  | a1.2
        f  | a1.2
        g  | recovering
        ",
        "b2, votes a1.1, suspects",
    );
}
