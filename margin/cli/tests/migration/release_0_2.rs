//! The data that `create_release_0_2.sh` wrote.

crate::rounds::define_tests!("0.2", 90, 86, 86);
