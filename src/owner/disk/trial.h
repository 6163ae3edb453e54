#pragma once
#include <cstdlib>
#define TRIAL(n,d) ([]{static const unsigned long v=getenv(n)?atol(getenv(n)):d; return v;}())
