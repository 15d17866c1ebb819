// No thread can be created while the file THREAD_LIMIT_FILE exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
    __typeof__(pthread_create) *next = dlsym(RTLD_NEXT, "pthread_create");
    return access(getenv("THREAD_LIMIT_FILE"), F_OK) == 0 ? EAGAIN : next(thread, attributes, start, argument);
}
