//! The fixes of shares and costs.

fixes! {
    AdmissionFix:
}
