// Resolves names under ".test" to loopback: "slow.test" after 2 s, and "stuck.test" after 10 minutes.
// With THREAD_LIMIT, no thread can be created for a second after the first `epoll_create1`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netdb.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

#define CALL_NEXT(name, ...) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

static time_t limited_until;

int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    if (host && strstr(host, ".test")) {
        sleep(!strcmp(host, "slow.test") ? 2 : !strcmp(host, "stuck.test") ? 600 : 0);
        host = "127.0.0.1";
    }
    return CALL_NEXT(getaddrinfo, host, service, hints, result);
}

int epoll_create1(int flags) {
    if (getenv("THREAD_LIMIT") && !limited_until) limited_until = time(NULL) + 1;
    return CALL_NEXT(epoll_create1, flags);
}

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
    return time(NULL) <= limited_until ? EAGAIN : CALL_NEXT(pthread_create, thread, attributes, start, argument);
}
