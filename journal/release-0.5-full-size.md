# Release 0.5 at the full size

## The question

No run of the rebuilt request path has had 200 workers, 400 GB or requests of 2 to 6 ms at 40,000/s, and one machine cannot give it any of them.
Does it carry the brief's load from 3,000 separately connected firms, without faults and with three faulty replicas, and how far is its p99 from the floor on the same machines?
The first run is early enough that its findings can be fixed. It has 10 coordinators and 200 workers of eight cores, and 16 generators of four.
