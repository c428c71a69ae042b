// Preloaded into every process of a run. In a node it labels packets for the wire, and slows the disk.
#include "settings.h"

#include <dlfcn.h>
#include <limits.h>
#include <stdarg.h>

#define REAL(name) ({ static typeof(name) *real; real ?: (real = dlsym(RTLD_NEXT, #name)); })

enum { FILES = 1 << 16, PAGE_BYTES = 4096, LARGEST_WRITE_BYTES = 256 << 10 };

static struct settings settings;
static struct shared *shared;
// Or -1, in any other process.
static int me = -1;
static atomic_long unsynced_bytes[FILES];

// A node is started as `tidewater node NAME --launched --dir DIR`. The first shows lossy.py where the cluster file is.
__attribute__((constructor)) static void start(int argc, char **argv) {
    if (argc < 6 || strcmp(argv[1], "node") != 0) return;
    char *folder = realpath(argv[5], NULL);
    (void)!symlink(folder, in_folder("cluster"));
    free(folder);
    while (access(in_folder("settings"), R_OK) != 0) usleep(5000);
    read_settings(&settings);
    shared = map_shared();
    for (int node = 0; node < settings.node_count; node++)
        if (strcmp(settings.nodes[node].name, argv[2]) == 0) me = node;
    require(me >= 0, "lossy: this node is not in the cluster file");
}

// Nodes read a cluster file that has them add no delay of their own.
int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = va_arg(more, int);
    va_end(more);
    int is_cluster_file = me >= 0 && (flags & O_ACCMODE) == O_RDONLY && strcmp(basename(path), "cluster.toml") == 0;
    int file = REAL(open64)(is_cluster_file ? in_folder("cluster.toml") : path, flags, mode);
    if (file >= 0) unsynced_bytes[file % FILES] = 0;
    return file;
}

int socket(int domain, int type, int protocol) {
    int it = REAL(socket)(domain, type, protocol), mark = me + 1;
    if (it >= 0 && me >= 0 && domain == AF_INET && (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_DGRAM)
        require(setsockopt(it, SOL_SOCKET, SO_MARK, &mark, sizeof mark) == 0, "lossy: SO_MARK");
    return it;
}

int connect(int it, __CONST_SOCKADDR_ARG address, socklen_t length) {
    int type = 0, is_internet = me >= 0 && address.__sockaddr_in__->sin_family == AF_INET;
    int peer = is_internet ? node_at(&settings, ntohs(address.__sockaddr_in__->sin_port)) : -1;
    if (peer >= 0 && settings.nodes[peer].replica != settings.nodes[me].replica
        && getsockopt(it, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type}) == 0 && type == SOCK_STREAM) {
        struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr = {htonl(LINK_NETWORK | me << 8 | peer)}};
        require(bind(it, (struct sockaddr *)&from, sizeof from) == 0, "lossy: bind");
    }
    return REAL(connect)(it, address, length);
}

ssize_t write(int file, const void *bytes, size_t length) {
    if (file >= 0) unsynced_bytes[file % FILES] += length;
    return REAL(write)(file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
    if (file >= 0) unsynced_bytes[file % FILES] += length + offset % PAGE_BYTES;
    return REAL(pwrite64)(file, bytes, length, offset);
}

// Each replica has one disk, which serves its syncs in turn.
static int sync_slowly(int file, int (*sync)(int)) {
    if (me < 0 || file < 0) return sync(file);
    long bytes = (atomic_exchange(&unsynced_bytes[file % FILES], 0) + PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES;
    if (!shared->has_begun || !is_limited(&settings, me) || strncmp(settings.nodes[me].name, "gateway", 7) == 0) return sync(file);
    long writes = bytes ? (bytes + LARGEST_WRITE_BYTES - 1) / LARGEST_WRITE_BYTES : 1;
    long by_bytes_ns = settings.disk_bytes_per_s ? bytes * SECOND_NS / settings.disk_bytes_per_s : 0;
    long by_writes_ns = settings.disk_writes_per_s ? writes * SECOND_NS / settings.disk_writes_per_s : 0;
    long takes_ns = by_bytes_ns > by_writes_ns ? by_bytes_ns : by_writes_ns;
    long done_ns = enqueue(&shared->disk_free_ns[settings.nodes[me].replica], now_ns(), takes_ns, LONG_MAX) + settings.sync_ns;
    int result = sync(file);
    while (result == 0 && now_ns() < done_ns) sleep_until(done_ns);
    return result;
}

int fsync(int file) { return sync_slowly(file, REAL(fsync)); }
int fdatasync(int file) { return sync_slowly(file, REAL(fdatasync)); }
