//! Compiles the C++ part with the flags that make its floating point deterministic.

fn main() {
    println!("cargo::rerun-if-changed=src/interest.cpp");
    cc::Build::new()
        .cpp(true)
        .std("c++17")
        .file("src/interest.cpp")
        // A fused multiply-add rounds once instead of twice, and only some targets have one.
        .flag("-ffp-contract=off")
        .flag("-fno-fast-math")
        .compile("interest");
}
