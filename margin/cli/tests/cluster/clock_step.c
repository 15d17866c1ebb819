// Preloaded into a process: its system clock is 30 hours ahead while the file `stepped` exists.

#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && access("stepped", F_OK) == 0) {
        time->tv_sec += 30 * 3600;
    }
    return result;
}
