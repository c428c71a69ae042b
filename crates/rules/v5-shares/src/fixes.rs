//! Which rules a call goes by. The ledger stores nothing of them.

use tidewater_types::fixes::AdmissionFix;

#[derive(Clone, Copy, Debug)]
pub struct Fixes(u32);

impl Fixes {
    pub const ALL: Self = Self(u32::MAX);

    #[inline(always)]
    pub fn those(acts: impl Fn(AdmissionFix) -> bool) -> Self {
        Self(AdmissionFix::ALL.iter().fold(0, |bits, &fix| bits | u32::from(acts(fix)) << fix as u32))
    }

    #[inline(always)]
    pub(crate) fn has(self, fix: AdmissionFix) -> bool {
        self.0 >> fix as u32 & 1 != 0
    }
}
