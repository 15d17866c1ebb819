# Probing demoted replicas

## Problem

In a run of 27 s, a replica that served wrong objects was demoted four times. Nobody fetches from a demoted replica, so the proof
expired after 2 s, and its peers endorsed it after each backoff. Each cycle moves buckets twice. Wrong receipts had the same cycle,
unless the replica's checkpoint votes were wrong too, or shared objects were written.

## Options

| Option | Verdict |
|---|---|
| No restoration after a proof, or a backoff of hours | A repaired replica would leave the cluster with less capacity until an operator acts |
| Require correct answers to probes | A cluster without objects or recent requests could never restore it |
| Let wrong answers to probes renew the proof | Chosen. The probes are an ordinary receipt query and an ordinary fetch |

A proof now lasts 8 s. The injected fault alternates between wrong and delayed bytes at random every 0.7 s, so by calculation one in
eight periods of 2 s has no wrong answer, and one in 2,000 of 8 s.

In a simulated minute of wrong bytes, the replica was demoted five times with that change alone, and once with probes.

## Limits

A probe for a receipt tests what a replica states, not how it executes. A replica with faulty executions stops itself at its first
contradiction. One that is correct exactly while it is demoted is still restored, at most once in 64 s.
