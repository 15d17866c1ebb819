# record10-3: correct replicas are demoted for wrong bytes after a loss

**Found by** a model tester of the core, with real processes. **Open.** It takes more than f faults, and no reply was wrong.

**Symptom.** Two of four workers lost their disks while stored versions were ahead of the stable checkpoint, and the coordinators restarted. Surviving replicas were demoted for wrong bytes, and logged damaged objects.

**Likely cause,** by reading. A worker keeps the version of a request's first execution. After the restart, the request gets a lost outcome, and that version another digest.
A fetch names only the object and the version, so the worker serves the old bytes, and the requester blames it.

**Possible fixes.** A fetch could name the digest, which needs a wire version. Or a worker could delete the versions from a replaced outcome on, although they may be the last copies of an accepted write. Neither was tried, and the repository has no test.
