#include "bench/common/plot.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace poolkv::bench {
namespace {

constexpr double kLeft = 70;
constexpr double kRight = 560;
constexpr double kTop = 45;
constexpr double kBottom = 330;
// Okabe and Ito's, which the colour-blind can tell apart.
constexpr const char* kColours[] = {"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00"};

std::string escaped(const std::string& text) {
  std::string out;
  for (const char letter : text) {
    out += letter == '<' ? "&lt;" : letter == '&' ? "&amp;" : std::string(1, letter);
  }
  return out;
}

// Round numbers that span the values: 1, 2 or 5 times a power of ten, or multiples of one of those.
std::vector<double> ticks_for(std::vector<double> values, Scale scale) {
  std::erase_if(values, [](double value) { return value <= 0; });
  const auto [least, most] =
      values.empty() ? std::ranges::minmax({1.0}) : std::ranges::minmax(values);
  const auto round_number = [](int index) {
    constexpr double kLeads[] = {1, 2, 5};
    return kLeads[index % 3] * std::pow(10.0, index / 3 - 9);
  };
  int index = 0;
  while (round_number(index + 1) <= (scale == Scale::kLog ? least : most / 3)) {
    ++index;
  }
  std::vector<double> ticks{scale == Scale::kLog ? round_number(index) : 0};
  while (ticks.size() < 2 || ticks.back() < most) {
    ticks.push_back(scale == Scale::kLog ? round_number(++index)
                                         : ticks.back() + round_number(index));
  }
  return ticks;
}

// Places values along one side of the picture.
struct Ruler {
  Ruler(const Plot& plot, double Point::*coordinate, Scale scale, double from, double to)
      : scale(scale), from(from), to(to) {
    std::vector<double> values;
    for (const Series& series : plot.series) {
      for (const Point& point : series.points) {
        values.push_back(point.*coordinate);
      }
    }
    ticks = ticks_for(values, scale);
  }

  bool shows(double value) const { return scale == Scale::kLinear || value > 0; }
  double place(double value) const {
    const double share = scale == Scale::kLog ? std::log(value / ticks.front()) /
                                                    std::log(ticks.back() / ticks.front())
                                              : value / ticks.back();
    return std::lerp(from, to, share);
  }

  Scale scale;
  double from;
  double to;
  std::vector<double> ticks;
};

std::string label(double x, double y, const std::string& text, const std::string& attributes) {
  return fmt::format("<text x='{:.1f}' y='{:.1f}' {}>{}</text>\n", x, y, attributes, escaped(text));
}

std::string grid(const Ruler& across, const Ruler& up) {
  std::string out;
  for (const double tick : across.ticks) {
    const double x = across.place(tick);
    out += fmt::format("<path d='M{:.1f} {}V{}' stroke='#ddd'/>\n", x, kTop, kBottom);
    out += label(x, kBottom + 18, fmt::format("{:g}", tick), "text-anchor='middle'");
  }
  for (const double tick : up.ticks) {
    const double y = up.place(tick);
    out += fmt::format("<path d='M{} {:.1f}H{}' stroke='#ddd'/>\n", kLeft, y, kRight);
    out += label(kLeft - 8, y + 4, fmt::format("{:g}", tick), "text-anchor='end'");
  }
  return out;
}

std::string curve(const Series& series, const Ruler& across, const Ruler& up, const char* colour) {
  std::string corners;
  std::string dots;
  for (const Point& point : series.points) {
    if (across.shows(point.x) && up.shows(point.y)) {
      const double x = across.place(point.x);
      const double y = up.place(point.y);
      corners += fmt::format("{:.1f},{:.1f} ", x, y);
      dots += fmt::format("<circle cx='{:.1f}' cy='{:.1f}' r='3' fill='{}'/>\n", x, y, colour);
    }
  }
  return fmt::format("<polyline points='{}' fill='none' stroke='{}' stroke-width='2'/>\n{}",
                     corners, colour, dots);
}

}  // namespace

std::string svg(const Plot& plot) {
  const Ruler across(plot, &Point::x, plot.x.scale, kLeft, kRight);
  const Ruler up(plot, &Point::y, plot.y.scale, kBottom, kTop);
  std::string out =
      "<svg xmlns='http://www.w3.org/2000/svg' width='700' height='385' font-family='sans-serif' "
      "font-size='13'>\n<rect width='700' height='385' fill='white'/>\n";
  out += label(kLeft, kTop - 18, plot.title, "font-size='15' font-weight='bold'");
  out += label((kLeft + kRight) / 2, kBottom + 42, plot.x.label, "text-anchor='middle'");
  out += label(-(kTop + kBottom) / 2, 20, plot.y.label,
               "text-anchor='middle' transform='rotate(-90)'");
  out += grid(across, up);
  for (size_t index = 0; index < plot.series.size(); ++index) {
    const char* colour = kColours[index % std::size(kColours)];
    out += curve(plot.series[index], across, up, colour);
    out += label(kRight + 14, kTop + 12 + 20 * static_cast<double>(index), plot.series[index].name,
                 fmt::format("fill='{}' font-weight='bold'", colour));
  }
  return out + "</svg>\n";
}

std::string html_page(const std::string& title, const std::string& text,
                      const std::vector<Plot>& plots) {
  std::string page = fmt::format(
      "<!doctype html>\n<meta charset='utf-8'>\n<title>{0}</title>\n"
      "<body style='font-family: sans-serif; max-width: 60em; margin: 2em auto'>\n"
      "<h2>{0}</h2>\n<pre>{1}</pre>\n",
      escaped(title), escaped(text));
  for (const Plot& plot : plots) {
    page += svg(plot);
  }
  return page;
}

}  // namespace poolkv::bench
