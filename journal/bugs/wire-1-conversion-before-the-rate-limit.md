# wire-1: a peer's frames of wire version 6 are decoded before its rate limit

**Found by** a model, by reading. It was not shown on real processes, and no release has it.

**Cause.** A connection converts a frame of version 6 by decoding and encoding it. For peers, that happens in the one task that reads all links, before the limits and the ban of `PeerIngress`.
A faulty replica could offer only version 6 and send large frames, each of which would delay all other replicas' votes. A client's connection is bounded, since it is not read while it is over its limit.

**Fix.** The mesh measures the time of each peer's conversions, and stops reading that peer beyond a tenth of the time. The limit outlives a connection.

**Test.** `conversions_for_one_peer_take_a_bounded_share_of_the_mesh_across_connections` fails without the fix.

**Cost.** During an upgrade, each frame from a replica of 0.5 reads the clock up to three times, and that replica's link slows down if its conversions need over a tenth of a core. A rolling upgrade was not measured with it.
