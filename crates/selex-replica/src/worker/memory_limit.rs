//! The limits that the operating system puts on this process's memory.

use std::path::Path;

use procfs::{Current, Meminfo};
use rustix::process::{Resource, getrlimit};

/// Refuses a cache that would get the process killed once it is full, which may be hours later.
pub fn check_cache_size(cache_bytes: u64) -> anyhow::Result<()> {
    let process_limits = [
        (Meminfo::current().ok().map(|memory| memory.mem_total), "the machine's memory"),
        (getrlimit(Resource::As).current, "RLIMIT_AS"),
        (getrlimit(Resource::Data).current, "RLIMIT_DATA"),
    ];
    let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = (process_limits.into_iter())
        .filter_map(|(limit_bytes, origin)| Some((limit_bytes?, origin.to_owned())))
        .chain(read_cgroup_limits(Path::new("/sys/fs/cgroup"), &cgroups));
    if let Some((limit_bytes, origin)) = limits.min() {
        anyhow::ensure!(
            cache_bytes < limit_bytes,
            "cache_bytes is {cache_bytes}, but the process's memory limit is {limit_bytes} bytes \
             ({origin}); lower cache_bytes, or raise the limit"
        );
    }
    Ok(())
}

/// Returns the limit in bytes and the file of each cgroup in `cgroups`, and of its ancestors.
/// `cgroups` has the format of `/proc/self/cgroup`.
fn read_cgroup_limits(mount_point: &Path, cgroups: &str) -> Vec<(u64, String)> {
    let mut paths = Vec::new();
    for line in cgroups.lines() {
        let (hierarchy, cgroup, file_name) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", cgroup] => ("", cgroup, "memory.max"),
            [_, "memory", cgroup] => ("memory", cgroup, "memory.limit_in_bytes"),
            _ => continue,
        };
        let ancestors = Path::new(cgroup.trim_start_matches('/')).ancestors();
        paths.extend(ancestors.map(|path| mount_point.join(hierarchy).join(path).join(file_name)));
    }
    let read_limit = |path: &Path| std::fs::read_to_string(path).ok()?.trim().parse().ok();
    paths.iter().filter_map(|path| Some((read_limit(path)?, path.display().to_string()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_of_ancestors_apply_in_both_cgroup_versions() {
        let directory = tempfile::tempdir().unwrap();
        for (path, text) in [
            ("system/selex/memory.max", "max\n"),
            ("system/memory.max", "1000\n"),
            ("other/memory.max", "5\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let path = directory.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let cgroups = "4:memory:/container\n1:cpu:/other\n0::/system/selex\n";
        let limits = read_cgroup_limits(directory.path(), cgroups);
        assert_eq!(Vec::from_iter(limits.iter().map(|limit| limit.0)), [2000, 1000]);
    }
}
