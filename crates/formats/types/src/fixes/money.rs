//! The fixes of marks, margin and liquidation.

fixes! {
    MoneyFix:
}
