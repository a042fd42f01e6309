// A bad network between a flatsat's computers, for the guest that flatsat.py boots.
// Computer I has the port 7400 + I of the loopback network. Its arguments are COMPUTERS SEED, and the
// percentages of datagrams that are lost, damaged, and sent again much later.
#define _DEFAULT_SOURCE
#include <arpa/inet.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/socket.h>

enum { FIRST_PORT = 7400, OWN_PORT = 7399, KEPT = 4096 };

static struct datagram {
  ssize_t size;
  unsigned char bytes[2048];
} kept[KEPT];

static struct sockaddr_in address_of(int port) {
  return (struct sockaddr_in){AF_INET, htons(port), {inet_addr("127.255.255.255")}, {0}};
}

static int open_port(int port) {
  const int one = 1, file = socket(AF_INET, SOCK_DGRAM, 0);
  const struct sockaddr_in address = address_of(port);
  setsockopt(file, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
  setsockopt(file, SOL_SOCKET, SO_BROADCAST, &one, sizeof one);
  if (bind(file, (const struct sockaddr*)&address, sizeof address) != 0) abort();
  return file;
}

static int chance(const char* percent) { return rand() % 100 < atoi(percent); }

int main(int count, char** words) {
  if (count != 6) return 2;
  const int computers = atoi(words[1]), out = open_port(OWN_PORT);
  struct pollfd ports[9];
  srand(atoi(words[2]));
  for (int i = 0; i < computers; ++i) ports[i] = (struct pollfd){open_port(FIRST_PORT + i), POLLIN, 0};
  for (int heard = 0; poll(ports, computers, -1) > 0;) {
    for (int from = 0; from < computers; ++from) {
      if (!ports[from].revents) continue;
      struct datagram fresh;
      struct sockaddr_in sender;
      socklen_t size = sizeof sender;
      fresh.size =
          recvfrom(ports[from].fd, fresh.bytes, sizeof fresh.bytes, 0, (struct sockaddr*)&sender, &size);
      if (fresh.size <= 0 || ntohs(sender.sin_port) == OWN_PORT) continue;
      kept[heard++ % KEPT] = fresh;
      for (int to = 0; to < computers; ++to) {
        if (to == from || chance(words[3])) continue;
        const struct sockaddr_in address = address_of(FIRST_PORT + to);
        struct datagram one = fresh;
        if (chance(words[4])) one.bytes[rand() % one.size] ^= 1 << rand() % 8;
        if (chance(words[4])) one.size = rand() % one.size;
        sendto(out, one.bytes, one.size, 0, (const struct sockaddr*)&address, sizeof address);
        if (!chance(words[5])) continue;
        one = kept[rand() % (heard < KEPT ? heard : KEPT)];
        sendto(out, one.bytes, one.size, 0, (const struct sockaddr*)&address, sizeof address);
      }
    }
  }
  return 1;
}
