// Line plots as SVG, and a page of them that needs nothing else to be shown.
#pragma once

#include <string>
#include <vector>

namespace poolkv::bench {

enum class Scale { kLinear, kLog };

struct Axis {
  std::string label;
  Scale scale = Scale::kLinear;  // A linear axis starts at 0. A log axis leaves out points at 0.
};

struct Point {
  double x = 0;
  double y = 0;
};

struct Series {
  std::string name;
  std::vector<Point> points;
};

struct Plot {
  std::string title;
  Axis x;
  Axis y;
  std::vector<Series> series;
};

std::string svg(const Plot& plot);
std::string html_page(const std::string& title, const std::string& text,
                      const std::vector<Plot>& plots);

}  // namespace poolkv::bench
