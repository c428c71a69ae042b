// What lossy.py tells the shim and the wire, in files of the folder that LOSSY_FOLDER names.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { MOST_NODES = 250, REGIONS = 3, REPLICAS = 7 };
static const long SECOND_NS = 1000000000;
// A TCP link between two replicas' nodes is dialled from the address 127.1.FROM.TO. A datagram has its sender's number,
// plus 1, as its mark.
static const unsigned LINK_NETWORK = 127u << 24 | 1 << 16;

// A rate of 0 is no limit.
struct settings {
    long link_bytes_per_s, sync_ns, disk_bytes_per_s, disk_writes_per_s;
    // Those limits hold only in this region, unless it is -1.
    long only_region;
    // Between these two times of the load, the way between regions takes so much longer. The first is negative if it always has.
    long longer_ns, longer_from_ns, longer_until_ns;
    struct { long delay_ns; double loss; } between[REGIONS][REGIONS];
    int node_count;
    struct { char name[32]; int replica, region, ports[2]; } nodes[MOST_NODES];
};

// What all processes share. It begins as zeros.
struct shared {
    // Until the load begins there is only the distance.
    atomic_int has_begun;
    atomic_long begun_ns;
    atomic_long disk_free_ns[REPLICAS];
};

static inline const char *in_folder(const char *name) {
    static _Thread_local char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("LOSSY_FOLDER"), name);
    return path;
}

static inline void require(int holds, const char *what) {
    if (!holds) {
        perror(what);
        _exit(2);
    }
}

static inline void read_settings(struct settings *it) {
    FILE *file = fopen(in_folder("settings"), "re");
    require(file != NULL, "lossy: settings");
    int read = fscanf(file, "%ld %ld %ld %ld", &it->link_bytes_per_s, &it->sync_ns, &it->disk_bytes_per_s, &it->disk_writes_per_s);
    read += fscanf(file, "%ld %ld %ld %ld", &it->only_region, &it->longer_ns, &it->longer_from_ns, &it->longer_until_ns);
    for (int from = 0; from < REGIONS; from++)
        for (int to = 0; to < REGIONS; to++)
            read += fscanf(file, "%ld %lf", &it->between[from][to].delay_ns, &it->between[from][to].loss);
    require(read == 8 + 2 * REGIONS * REGIONS, "lossy: settings");
    for (it->node_count = 0; it->node_count < MOST_NODES; it->node_count++) {
        typeof(*it->nodes) *node = &it->nodes[it->node_count];
        if (fscanf(file, "%31s %d %d %d %d", node->name, &node->replica, &node->region, &node->ports[0], &node->ports[1]) != 5) break;
    }
    fclose(file);
}

static inline int is_limited(const struct settings *it, int node) {
    return it->only_region < 0 || it->nodes[node].region == it->only_region;
}

// The node that listens there, or -1.
static inline int node_at(const struct settings *it, int port) {
    for (int node = 0; node < it->node_count; node++)
        if (it->nodes[node].ports[0] == port || it->nodes[node].ports[1] == port) return node;
    return -1;
}

static inline struct shared *map_shared(void) {
    int file = open(in_folder("shared"), O_RDWR | O_CLOEXEC);
    struct shared *it = mmap(NULL, sizeof *it, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    require(it != MAP_FAILED, "lossy: shared");
    close(file);
    return it;
}

static inline long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * SECOND_NS + now.tv_nsec;
}

static inline void sleep_until(long ns) {
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){ns / SECOND_NS, ns % SECOND_NS}, NULL);
}

// Queues work that takes `takes_ns` at a device, and returns when it is done, or 0 if it would wait over `longest_ns`.
static inline long enqueue(atomic_long *free_ns, long at_ns, long takes_ns, long longest_ns) {
    long was_ns = *free_ns, done_ns;
    do {
        if (was_ns - at_ns > longest_ns) return 0;
        done_ns = (was_ns > at_ns ? was_ns : at_ns) + takes_ns;
    } while (!atomic_compare_exchange_weak(free_ns, &was_ns, done_ns));
    return done_ns;
}
