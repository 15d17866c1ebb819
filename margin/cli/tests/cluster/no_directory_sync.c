// Simulates a network file system on which fsync of a directory fails with EINVAL.
#include <errno.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int descriptor) {
    struct stat status;
    if (fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode)) {
        errno = EINVAL;
        return -1;
    }
    return fdatasync(descriptor);
}
