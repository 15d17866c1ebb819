# Client connections in shards

## Problem

With 3,000 separately connected firms, sockets, TLS and the runtime cost a coordinator 30 µs per request, and wake-ups 12 µs more. Each connection had two tasks, three timers,
two semaphores and a 64 KiB read buffer. Each read was one message to the ordering half, and each reply woke a writer task on another thread.

## Design

A shard is one task with its own `epoll` instance. A round takes one batch of replies, writes, reads each ready connection once, and sends one batch to the ordering half.
