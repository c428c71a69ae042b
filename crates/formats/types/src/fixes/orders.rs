//! The fixes of orders, cancels and stops.

fixes! {
    OrderFix:
    /// A cancel-many stops an order that is on its way only if it names that order's sender.
    CancelManyNamesSender,
    /// A stop follows the quote that replaces its entry or pair.
    RequoteKeepsStops,
}
