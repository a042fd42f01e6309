// Link it into kestrel with -z max-page-size=0x200000. HT=1 puts the code in huge pages, and HH=1 each heap.
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <cstring>
extern char __executable_start[], etext[], _end[];
extern "C" void _init();
const long H = 2 << 20;
static void heap() {
  long a = (long)_end & -H, b = (long)sbrk(0) & -H;
  for (; a < b; a += H) {
    unsigned char v[512];
    if (mincore((void*)a, H, v)) continue;
    int n = 0;
    for (int i = 0; i < 512; ++i) n += v[i] & 1;
    if (!n) continue;
    madvise((void*)a, H, 23);
    if (madvise((void*)a, H, 25)) perror("collapse");
  }
}
__attribute__((constructor(101))) static void go() {
  if (getenv("HT")) {
    long a = (long)_init & -H, n = (((long)etext + H - 1) & -H) - a;
    char* m = (char*)mmap(0, n + H, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    m = (char*)(((long)m + H - 1) & -H);
    madvise(m, n, MADV_HUGEPAGE);
    memcpy(m, (void*)a, (long)etext - a);
    mprotect(m, n, 5);
    if (mremap(m, n, n, MREMAP_FIXED | MREMAP_MAYMOVE, a) == MAP_FAILED) abort();
  }
  if (getenv("HH")) {
    mallopt(M_TOP_PAD, 4 << 20);
    mallopt(M_MMAP_THRESHOLD, 16 << 20);
    mallopt(M_TRIM_THRESHOLD, 64 << 20);
    void* volatile p = malloc(200000);
    p = malloc(H - ((long)p + 200000) % H);
    pthread_atfork(0, 0, heap);
  }
}
