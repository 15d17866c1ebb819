// Simulates a kill between a file's creation and the change of its owner.
#include <signal.h>
#include <unistd.h>

int fchown(int descriptor, uid_t user, gid_t group) {
    return raise(SIGKILL);
}
