#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <vector>

namespace poolkv::service {

// One answer to /metrics. The daemons count in their own plain fields, and copy them here when
// they are asked. Names get the prefix "poolkv_"; a counter's should end in "_total".
class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;  // {{"name", "value"}}

  void counter(const std::string& name, const std::string& help, double value, Labels labels = {});
  void gauge(const std::string& name, const std::string& help, double value, Labels labels = {});
  // `counts` has one more than `bounds`, for what lies beyond them all.
  void histogram(const std::string& name, const std::string& help,
                 const std::vector<double>& bounds, const std::vector<uint64_t>& counts, double sum,
                 Labels labels = {});

  std::string text() const;

 private:
  prometheus::ClientMetric& add(const std::string& name, const std::string& help,
                                prometheus::MetricType type, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace poolkv::service
