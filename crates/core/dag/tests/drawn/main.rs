//! Each case of the cut rule and the seal rule, as a DAG drawn in text. `drawing` says how to read one.

mod cuts;
mod drawing;
mod members;
mod seals;
mod tampering;
