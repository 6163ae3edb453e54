// A replay's report, for people.
#pragma once

#include "bench/common/report.h"

namespace poolkv::bench {

std::string summary_text(const Report& report);
std::string summary_html(const Report& report);

// Such as "1.25 ms".
std::string wait_text(double microseconds);

}  // namespace poolkv::bench
