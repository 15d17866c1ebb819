//! A dependent without this workspace's lock file gets the same consensus library.

#[test]
fn every_commonware_crate_is_pinned() {
    let manifest = include_str!("../../Cargo.toml");
    let packages = include_str!("../../../../Cargo.lock").split("\nname = \"commonware-").skip(1);
    let names: Vec<_> = packages.filter_map(|package| package.split('"').next()).collect();
    assert!(names.contains(&"consensus"));
    for name in names {
        let prefix = format!("commonware-{name} = ");
        let is_pin = |line: &str| line.starts_with(&prefix) && line.contains("\"=");
        assert!(manifest.lines().any(is_pin), "commonware-{name} has no exact version");
    }
}
