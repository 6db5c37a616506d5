#pragma once

#include <cstdlib>

// An experimental switch, from the environment.
#define KNOB(name, default_value)                                \
  ([] {                                                          \
    static const char* const text = std::getenv(#name);          \
    static const double value = text ? atof(text) : default_value; \
    return value;                                                \
  }())
