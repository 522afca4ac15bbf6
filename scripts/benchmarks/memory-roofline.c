// Measures the cost of a cache miss by the number of misses that overlap, which bounds a table lookup.
//
//   cc -O2 scripts/benchmarks/memory-roofline.c -o /tmp/memory-roofline && /tmp/memory-roofline
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

enum { LINE_BYTES = 64, HUGE_PAGE_BYTES = 2 << 20, LOAD_COUNT = 1 << 21, MAX_BATCH_SIZE = 256 };
static const size_t MEMORY_BYTES = (size_t)2 << 30;

static double get_cpu_nanos(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

// Each batch's addresses depend on the previous batch's values, so at most batch_size rows are in flight.
static double measure_row_nanos(const volatile char* memory, int batch_size, int has_second_line) {
  const volatile char* rows[MAX_BATCH_SIZE];
  uint64_t random = batch_size;
  double start_nanos = get_cpu_nanos();
  for (int batch = 0; batch < LOAD_COUNT / batch_size; batch++) {
    for (int index = 0; index < batch_size; index++) {
      random = random * 6364136223846793005 + 1442695040888963407;
      rows[index] = memory + ((random >> 20) & (MEMORY_BYTES - 2 * LINE_BYTES));
    }
    for (int index = 0; index < batch_size; index++) {
      random += has_second_line ? rows[index][0] + rows[index][LINE_BYTES] : rows[index][0];
    }
  }
  return (get_cpu_nanos() - start_nanos) / LOAD_COUNT;
}

int main(void) {
  char* memory = aligned_alloc(HUGE_PAGE_BYTES, MEMORY_BYTES);
  if (memory == NULL) {
    perror("aligned_alloc");
    return 1;
  }
  madvise(memory, MEMORY_BYTES, MADV_HUGEPAGE);
  double start_nanos = get_cpu_nanos();
  memset(memory, 1, MEMORY_BYTES);
  printf("first touch: %.2f GB/s\n", MEMORY_BYTES / (get_cpu_nanos() - start_nanos));
  for (int batch_size = 1; batch_size <= MAX_BATCH_SIZE; batch_size *= 16) {
    printf("batches of %d: %.1f ns per line, %.1f ns per pair of lines\n", batch_size,
           measure_row_nanos(memory, batch_size, 0), measure_row_nanos(memory, batch_size, 1));
  }
}
