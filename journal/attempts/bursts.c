// Times bursts over one TCP connection between two network namespaces of its own, 10 ms of round trip apart. It needs root.
//
//   cc -O2 -pthread bursts.c -o bursts && ./bursts bbr|reno BYTES_EVERY_4_MS MTU [LOST_OF_1000]
//
// With RENEW set, BBR is started afresh every 5 s.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <assert.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <unistd.h>

enum { BURSTS = 6000, GAP_US = 4000, DELAY_US = 5000, RING = 1 << 16 };
static int tuns[2], sockets[2], burst_bytes, lost;
static long start_us, waits[BURSTS];

static long now_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void *delay_packets(void *unused) {
  static struct { long due_us; int to, size; char *bytes; } ring[RING];
  static char packet[1 << 16];
  struct pollfd polled[] = {{tuns[0], POLLIN}, {tuns[1], POLLIN}};
  for (unsigned short head = 0, tail = 0;;) {
    ppoll(polled, 2, &(struct timespec){0, 200000}, NULL);
    for (int side = 0, size; side < 2; side++)
      while ((size = read(tuns[side], packet, sizeof packet)) > 0)
        if (rand() % 1000 >= lost)
          ring[tail++] = (typeof(*ring)){now_us() + DELAY_US, !side, size, memcpy(malloc(size), packet, size)};
    for (; head != tail && ring[head].due_us <= now_us(); free(ring[head++].bytes))
      assert(write(tuns[ring[head].to], ring[head].bytes, ring[head].size) > 0);
  }
}

static void *send_bursts(void *bytes) {
  for (long burst = 0; burst < BURSTS; burst++) {
    long early_us = start_us + burst * GAP_US - now_us();
    usleep(early_us > 0 ? early_us : 0);
    if (getenv("RENEW") && burst % 1250 == 1249) {
      setsockopt(sockets[0], IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
      setsockopt(sockets[0], IPPROTO_TCP, TCP_CONGESTION, "bbr", 3);
    }
    assert(write(sockets[0], bytes, burst_bytes) == burst_bytes);
  }
  return NULL;
}

static int compare(const void *one, const void *other) { return *(long *)one - *(long *)other; }

int main(int count, char **arguments) {
  burst_bytes = atoi(arguments[2]);
  lost = count > 4 ? atoi(arguments[4]) : 0;
  for (int side = 0; side < 2; side++) {
    struct ifreq device = {.ifr_name = "far", .ifr_flags = IFF_TUN | IFF_NO_PI};
    char command[200];
    sprintf(command, "ip link set far up mtu %d qlen 10000 && ip address add 192.0.2.%d/24 dev far", atoi(arguments[3]), side + 1);
    assert(!unshare(CLONE_NEWNET));
    tuns[side] = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    assert(!ioctl(tuns[side], TUNSETIFF, &device) && !system(command));
    sockets[side] = socket(AF_INET, SOCK_STREAM, 0);
    assert(!setsockopt(sockets[side], IPPROTO_TCP, TCP_CONGESTION, arguments[1], strlen(arguments[1])));
    setsockopt(sockets[side], IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  }
  pthread_t thread;
  pthread_create(&thread, NULL, delay_packets, NULL);
  struct sockaddr_in far = {AF_INET, htons(7000), {inet_addr("192.0.2.2")}};
  assert(!bind(sockets[1], &far, sizeof far) && !listen(sockets[1], 1) && !connect(sockets[0], &far, sizeof far));
  int receiver = accept(sockets[1], NULL, NULL);
  char *bytes = malloc(burst_bytes);
  start_us = now_us();
  pthread_create(&thread, NULL, send_bursts, calloc(1, burst_bytes));
  for (long burst = 0; burst < BURSTS; burst++) {
    assert(recv(receiver, bytes, burst_bytes, MSG_WAITALL) == burst_bytes);
    waits[burst] = now_us() - start_us - burst * GAP_US;
  }
  int warm = BURSTS * 9 / 10;
  long *sorted = waits + BURSTS - warm;
  qsort(sorted, warm, sizeof(long), compare);
  printf("%s %d %s: median %.1f ms, p99 %.1f, longest %.1f\n", arguments[1], burst_bytes, arguments[3], sorted[warm / 2] / 1e3,
         sorted[warm * 99 / 100] / 1e3, sorted[warm - 1] / 1e3);
}
