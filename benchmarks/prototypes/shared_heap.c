// A NumPy allocator over one shared mapping, and a clock on the interpreter lock.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

// CPython 3.11 calls pthread_cond_timedwait only while it waits for the interpreter lock.
static __thread double *waited_s;
void count_waits_into(double *cell) { waited_s = cell; }

static double now_s(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec * 1e-9;
}

int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *until) {
    static int (*real)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    double began = now_s();
    int result = real(c, m, until);
    if (waited_s) *waited_s += now_s() - began;
    return result;
}

// First fit over free extents in order of address. Only the coordinating process allocates.
enum { LINE = 64, PAGE = 4096 };
static struct { char *start; size_t size; } extents[1 << 16];
static size_t count;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

void heap_start(char *start, size_t size) { extents[0].start = start, extents[0].size = size, count = 1; }

static void drop(size_t i) { memmove(extents + i, extents + i + 1, (--count - i) * sizeof *extents); }

static void *take(void *_, size_t size) {
    size = (size + 2 * LINE - 1) / LINE * LINE;
    pthread_mutex_lock(&lock);
    size_t i = 0;
    while (extents[i].size < size) i++;
    char *block = extents[i].start;
    extents[i].start += size;
    if (!(extents[i].size -= size)) drop(i);
    pthread_mutex_unlock(&lock);
    *(size_t *)block = size;
    return block + LINE;
}

static void give(void *_, void *data, size_t unused) {
    if (!data) return;
    char *block = (char *)data - LINE;
    pthread_mutex_lock(&lock);
    size_t i = 0;
    while (extents[i].start < block) i++;
    memmove(extents + i + 1, extents + i, (count++ - i) * sizeof *extents);
    extents[i].start = block, extents[i].size = *(size_t *)block;
    if (block + extents[i].size == extents[i + 1].start) extents[i].size += extents[i + 1].size, drop(i + 1);
    if (i && extents[i - 1].start + extents[i - 1].size == block) extents[i - 1].size += extents[i].size, drop(i);
    pthread_mutex_unlock(&lock);
}

static void *take_zeros(void *_, size_t n, size_t size) { return memset(take(_, n * size), 0, n * size); }

static void *resize(void *_, void *data, size_t size) {
    void *moved = take(_, size);
    size_t old = data ? *(size_t *)((char *)data - LINE) - LINE : 0;
    memcpy(moved, data, old < size ? old : size);
    give(_, data, 0);
    return moved;
}

// As malloc_trim.
void heap_trim(void) {
    for (size_t i = 0; i < count; i++) {
        uintptr_t start = ((uintptr_t)extents[i].start + PAGE - 1) / PAGE * PAGE;
        uintptr_t stop = ((uintptr_t)extents[i].start + extents[i].size) / PAGE * PAGE;
        if (start < stop) madvise((void *)start, stop - start, MADV_REMOVE);
    }
}

struct { char name[127]; uint8_t version; void *context, *calls[4]; } handler = {
    "shared", 1, 0, {take, take_zeros, resize, give}};
