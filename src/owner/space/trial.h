#pragma once

#include <cstdlib>

// A variant under comparison, chosen by the environment variable of that name.
#define TRIAL(name, fallback)                                        \
  [] {                                                               \
    static const char* const text = std::getenv(#name);              \
    static const double value = text ? std::atof(text) : (fallback); \
    return value;                                                    \
  }()
