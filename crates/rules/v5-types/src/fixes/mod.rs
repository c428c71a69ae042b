//! All that sets rules 5 apart from rules 4, which run on one engine until a later release freezes it.
//!
//! Each area has a file of fixes, in alphabetical order. Nothing stores them.

use crate::seal::Rules;

macro_rules! fixes {
    ($area:ident: $($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum $area {
            $($(#[$doc])* $name,)*
        }

        impl $area {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

mod admission;
mod authority;
mod money;
mod orders;

pub use self::admission::AdmissionFix;
pub use self::authority::AuthorityFix;
pub use self::money::MoneyFix;
pub use self::orders::OrderFix;

macro_rules! areas {
    ($($name:ident($area:ident),)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Fix {
            $($name($area),)*
        }

        impl Fix {
            pub fn all() -> impl Iterator<Item = Self> {
                std::iter::empty()$(.chain($area::ALL.iter().copied().map(Self::$name)))*
            }
        }

        $(impl From<$area> for Fix {
            #[inline(always)]
            fn from(fix: $area) -> Self {
                Self::$name(fix)
            }
        })*
    };
}

areas! {
    Admission(AdmissionFix),
    Authority(AuthorityFix),
    Money(MoneyFix),
    Orders(OrderFix),
}

impl Rules {
    #[inline(always)]
    pub fn has(self, _: impl Into<Fix>) -> bool {
        self >= Self::V5
    }
}
