//! The fixes of the operator's keys, roles and payments.

fixes! {
    AuthorityFix:
}
