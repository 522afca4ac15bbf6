// Times libcuckoo on one core with the keys and batch size of TableBenchmark. Usage: libcuckoo ROW_COUNT
#include <sys/resource.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <libcuckoo/cuckoohash_map.hh>
#include <random>
#include <string>

namespace {

constexpr std::size_t kBatchSize = 401;
constexpr std::size_t kBatchCount = 20000;
constexpr int kRepeatCount = 3;

// The same 16-bit weights as Tuvalu's rows: an embedding of 16 and a bias.
using Row = std::array<std::int16_t, 17>;

// std::hash is the identity, which would give sequential IDs an unrealistic placement.
struct KeyHash {
  std::size_t operator()(std::uint64_t id) const {
    id = (id ^ (id >> 30)) * 0xBF58476D1CE4E5B9;
    id = (id ^ (id >> 27)) * 0x94D049BB133111EB;
    return id ^ (id >> 31);
  }
};

// Prints the cost of operation(id, index) over batches of uniform keys; drawing the keys is not timed.
template <typename Operation>
void measure_cost(const char* name, std::uint64_t row_count, Operation operation) {
  std::mt19937_64 random(1);
  std::array<std::uint64_t, kBatchSize> ids;
  for (int repeat = 0; repeat < kRepeatCount; repeat++) {
    std::chrono::duration<double> elapsed{};
    for (std::size_t batch = 0; batch < kBatchCount; batch++) {
      for (auto& id : ids) id = random() % row_count;
      auto start = std::chrono::steady_clock::now();
      for (std::size_t index = 0; index < kBatchSize; index++) operation(ids[index], index);
      elapsed += std::chrono::steady_clock::now() - start;
    }
    std::printf("libcuckoo %s: %.1f ns/row\n", name, elapsed.count() * 1e9 / (kBatchSize * kBatchCount));
  }
}

}  // namespace

// External linkage keeps the compiler from removing the lookups.
std::array<Row, kBatchSize> found_rows;

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    std::fprintf(stderr, "usage: %s ROW_COUNT\n", arguments[0]);
    return 2;
  }
  std::uint64_t row_count = std::stoull(arguments[1]);
  libcuckoo::cuckoohash_map<std::uint64_t, Row, KeyHash> table(row_count);
  for (std::uint64_t id = 0; id < row_count; id++) table.insert(id, Row{});
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  std::printf("libcuckoo bytes per row: %.1f\n", usage.ru_maxrss * 1024.0 / row_count);

  measure_cost("lookup", row_count, [&](std::uint64_t id, std::size_t index) { table.find(id, found_rows[index]); });
  measure_cost("update", row_count, [&](std::uint64_t id, std::size_t index) {
    table.update_fn(id, [index](Row& row) {
      for (auto& weight : row) weight += index;
    });
  });
}
