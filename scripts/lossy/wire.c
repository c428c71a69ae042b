// Holds, drops and paces the packets between replicas, which wait in netfilter's queues. The kernel has cut them to the MTU.
//
//     wire QUEUES
//
// It prints `ready`. The first line of its input begins the loss and the caps, and after the second it prints what it has counted.
// It runs until its input ends.
#include "settings.h"

#include <linux/netfilter.h>
#include <linux/netfilter/nfnetlink_queue.h>
#include <linux/netlink.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>

enum { MOST_HELD = 1 << 20, AT_ONCE = 64, HEADER_BYTES = 64, ETHERNET_BYTES = 14 };
static const long TICK_NS = 200000;
// A capped node drops a packet that would wait longer.
static const long BUFFER_NS = 20000000;

static struct settings settings;
static struct shared *shared;
static pthread_barrier_t bound;
// For each node, out and in.
static atomic_long free_ns[MOST_NODES][2];
// Each datagram shows whose its source port is. As marks are, these are the node's number plus 1.
static atomic_uchar senders[1 << 16];
// By whether it is a datagram, its sender and its receiver.
static struct counts { atomic_long packets, bytes, lost, overflowed; } counts[2][MOST_NODES][MOST_NODES];
static atomic_long strays, largest_bytes, latest_ns;

struct packet {
    long due_ns;
    // As the kernel gave it, big-endian.
    unsigned id;
    unsigned short bytes;
    unsigned char to, has_arrived;
    struct counts *counts;
};

struct verdict {
    struct nlmsghdr header;
    struct nfgenmsg queue;
    struct nlattr attribute;
    struct nfqnl_msg_verdict_hdr body;
};

struct queue {
    int number, socket;
    unsigned short random[3];
    // A heap, by when each is due and then by age.
    struct packet *held;
    int held_count;
    struct verdict verdicts[AT_ONCE];
    int verdict_count;
};

static void raise_to(atomic_long *most, long value) {
    for (long was = *most; was < value && !atomic_compare_exchange_weak(most, &was, value);) {}
}

static int is_before(struct packet one, struct packet other) {
    return one.due_ns != other.due_ns ? one.due_ns < other.due_ns : (int)(ntohl(one.id) - ntohl(other.id)) < 0;
}

static void hold(struct queue *it, struct packet packet) {
    int at = it->held_count++;
    for (; at > 0 && is_before(packet, it->held[(at - 1) / 2]); at = (at - 1) / 2) it->held[at] = it->held[(at - 1) / 2];
    it->held[at] = packet;
}

static struct packet take_first(struct queue *it) {
    struct packet first = it->held[0], last = it->held[--it->held_count];
    int at = 0;
    for (int child; (child = 2 * at + 1) < it->held_count; at = child) {
        child += child + 1 < it->held_count && is_before(it->held[child + 1], it->held[child]);
        if (!is_before(it->held[child], last)) break;
        it->held[at] = it->held[child];
    }
    it->held[at] = last;
    return first;
}

static void flush(struct queue *it) {
    if (it->verdict_count > 0)
        require(send(it->socket, it->verdicts, it->verdict_count * sizeof *it->verdicts, 0) > 0, "lossy: verdicts");
    it->verdict_count = 0;
}

static void decide(struct queue *it, unsigned id, unsigned verdict) {
    it->verdicts[it->verdict_count++] = (struct verdict){
        {.nlmsg_len = sizeof(struct verdict), .nlmsg_type = NFNL_SUBSYS_QUEUE << 8 | NFQNL_MSG_VERDICT, .nlmsg_flags = NLM_F_REQUEST},
        {.res_id = htons(it->number)},
        {NLA_HDRLEN + sizeof(struct nfqnl_msg_verdict_hdr), NFQA_VERDICT_HDR},
        {htonl(verdict), id},
    };
    if (it->verdict_count == AT_ONCE) flush(it);
}

// When a packet is through a node's way out (0) or in (1), or 0 if there is no room.
static long pass(int node, int way, long at_ns, int bytes) {
    if (!shared->has_begun || !settings.link_bytes_per_s || !is_limited(&settings, node)) return at_ns;
    return enqueue(&free_ns[node][way], at_ns, (bytes + ETHERNET_BYTES) * SECOND_NS / settings.link_bytes_per_s, BUFFER_NS);
}

static void depart(struct queue *it, long at_ns, unsigned id, unsigned mark, const struct iphdr *ip) {
    int from, to, is_datagram = ip->protocol == IPPROTO_UDP, bytes = ntohs(ip->tot_len);
    unsigned source = ntohl(ip->saddr), destination = ntohl(ip->daddr);
    if (is_datagram) {
        const struct udphdr *udp = (const void *)((const char *)ip + 4 * ip->ihl);
        senders[ntohs(udp->source)] = mark;
        from = mark - 1, to = senders[ntohs(udp->dest)] - 1;
        to = to >= 0 ? to : node_at(&settings, ntohs(udp->dest));
    } else if (source >> 16 == LINK_NETWORK >> 16) {
        from = source >> 8 & 255, to = source & 255;
    } else {
        from = destination & 255, to = destination >> 8 & 255;
    }
    int is_stray = from < 0 || to < 0 || from >= settings.node_count || to >= settings.node_count;
    strays += is_stray;
    if (is_stray || settings.nodes[from].replica == settings.nodes[to].replica) return decide(it, id, NF_ACCEPT);

    typeof(**settings.between) way = settings.between[settings.nodes[from].region][settings.nodes[to].region];
    struct counts *its = &counts[is_datagram][from][to];
    int has_begun = shared->has_begun;
    if (has_begun) {
        its->packets++;
        its->bytes += bytes;
        raise_to(&largest_bytes, bytes);
    }
    long since_ns = has_begun ? at_ns - shared->begun_ns : -1;
    int is_far = settings.nodes[from].region != settings.nodes[to].region;
    if (is_far && since_ns >= settings.longer_from_ns && since_ns < settings.longer_until_ns) way.delay_ns += settings.longer_ns;
    long left_ns = pass(from, 0, at_ns, bytes);
    if (has_begun && erand48(it->random) < way.loss) {
        its->lost++;
        decide(it, id, NF_DROP);
    } else if (!left_ns) {
        its->overflowed++;
        decide(it, id, NF_DROP);
    } else {
        hold(it, (struct packet){.due_ns = left_ns + way.delay_ns, .id = id, .bytes = bytes, .to = to, .counts = its});
    }
}

static void read_packet(struct queue *it, long at_ns, const struct nlmsghdr *message) {
    if (message->nlmsg_type != (NFNL_SUBSYS_QUEUE << 8 | NFQNL_MSG_PACKET)) return;
    unsigned id = 0, mark = 0;
    const struct iphdr *ip = NULL;
    const char *at = (const char *)NLMSG_DATA(message) + sizeof(struct nfgenmsg), *end = (const char *)message + message->nlmsg_len;
    for (const struct nlattr *attribute; attribute = (const void *)at, at < end; at += NLA_ALIGN(attribute->nla_len)) {
        const void *value = at + NLA_HDRLEN;
        if (attribute->nla_type == NFQA_PACKET_HDR) memcpy(&id, value, sizeof id);
        if (attribute->nla_type == NFQA_MARK) mark = ntohl(*(const unsigned *)value);
        if (attribute->nla_type == NFQA_PAYLOAD) ip = value;
    }
    require(ip != NULL, "lossy: a packet with no header");
    depart(it, at_ns, id, mark, ip);
}

static void release(struct queue *it, long at_ns) {
    while (it->held_count > 0 && it->held[0].due_ns <= at_ns) {
        struct packet packet = take_first(it);
        if (packet.has_arrived) {
            if (shared->has_begun) raise_to(&latest_ns, at_ns - packet.due_ns);
            decide(it, packet.id, NF_ACCEPT);
        } else if ((packet.due_ns = pass(packet.to, 1, packet.due_ns, packet.bytes))) {
            packet.has_arrived = 1;
            hold(it, packet);
        } else {
            packet.counts->overflowed++;
            decide(it, packet.id, NF_DROP);
        }
    }
    flush(it);
}

static void bind_queue(struct queue *it) {
    struct {
        struct nlmsghdr header;
        struct nfgenmsg queue;
        struct nlattr of_command;
        struct nfqnl_msg_config_cmd command;
        struct nlattr of_copying;
        struct nfqnl_msg_config_params copying;
        char padding[3];
        struct nlattr of_length;
        unsigned length;
    } request = {
        {.nlmsg_len = sizeof request, .nlmsg_type = NFNL_SUBSYS_QUEUE << 8 | NFQNL_MSG_CONFIG, .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK},
        {.res_id = htons(it->number)},
        {NLA_HDRLEN + sizeof request.command, NFQA_CFG_CMD}, {.command = NFQNL_CFG_CMD_BIND},
        {NLA_HDRLEN + sizeof request.copying, NFQA_CFG_PARAMS}, {htonl(HEADER_BYTES), NFQNL_COPY_PACKET}, {0},
        {NLA_HDRLEN + sizeof request.length, NFQA_CFG_QUEUE_MAXLEN}, htonl(MOST_HELD),
    };
    struct { struct nlmsghdr header; struct nlmsgerr error; } reply;
    it->socket = socket(AF_NETLINK, SOCK_RAW, NETLINK_NETFILTER);
    require(setsockopt(it->socket, SOL_SOCKET, SO_RCVBUFFORCE, &(int){1 << 28}, sizeof(int)) == 0, "lossy: netlink");
    require(send(it->socket, &request, sizeof request, 0) > 0 && recv(it->socket, &reply, sizeof reply, 0) > 0, "lossy: netlink");
    require(reply.error.error == 0, "lossy: netfilter's queue is refused");
}

static void *serve(void *number) {
    struct queue it = {.number = (long)number, .random = {(long)number, getpid(), now_ns()}, .held = calloc(MOST_HELD, sizeof *it.held)};
    bind_queue(&it);
    prctl(PR_SET_TIMERSLACK, 1);
    setpriority(PRIO_PROCESS, 0, -15);
    pthread_barrier_wait(&bound);
    long buffers[AT_ONCE][64];
    struct iovec places[AT_ONCE];
    struct mmsghdr messages[AT_ONCE];
    for (int at = 0; at < AT_ONCE; at++) {
        places[at] = (struct iovec){buffers[at], sizeof buffers[at]};
        messages[at] = (struct mmsghdr){.msg_hdr = {.msg_iov = &places[at], .msg_iovlen = 1}};
    }
    for (;;) {
        int count = recvmmsg(it.socket, messages, AT_ONCE, MSG_DONTWAIT, NULL);
        long at_ns = now_ns();
        for (int at = 0; at < count; at++) read_packet(&it, at_ns, (const void *)buffers[at]);
        release(&it, at_ns);
        if (count < AT_ONCE) sleep_until(at_ns + TICK_NS);
    }
    return NULL;
}

int main(int argc, char **argv) {
    require(argc == 2, "usage: wire QUEUES");
    long queues = atol(argv[1]);
    read_settings(&settings);
    shared = map_shared();
    pthread_barrier_init(&bound, NULL, queues + 1);
    for (long queue = 0; queue < queues; queue++)
        require(pthread_create(&(pthread_t){0}, NULL, serve, (void *)queue) == 0, "lossy: a thread");
    pthread_barrier_wait(&bound);
    setvbuf(stdout, NULL, _IOLBF, 0);
    puts("ready");

    char line[16];
    if (!fgets(line, sizeof line, stdin)) return 0;
    shared->begun_ns = now_ns();
    shared->has_begun = 1;
    if (!fgets(line, sizeof line, stdin)) return 0;
    printf("%ld %ld %ld\n", (long)strays, (long)largest_bytes, (long)latest_ns);
    for (int is_datagram = 0; is_datagram < 2; is_datagram++)
        for (int from = 0; from < settings.node_count; from++)
            for (int to = 0; to < settings.node_count; to++) {
                struct counts *its = &counts[is_datagram][from][to];
                if (its->packets > 0)
                    printf("%d %d %d %ld %ld %ld %ld\n", is_datagram, from, to, (long)its->packets, (long)its->bytes, (long)its->lost, (long)its->overflowed);
            }
    puts("end");
    while (fgets(line, sizeof line, stdin)) {}
    return 0;
}
