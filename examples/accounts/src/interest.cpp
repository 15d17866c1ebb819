// A model in C++: a pure function that uses only operations which IEEE 754 defines exactly.

#include <cfloat>
#include <cstdint>
#include <limits>

static_assert(std::numeric_limits<double>::is_iec559, "double must be IEEE 754 binary64");
static_assert(FLT_EVAL_METHOD == 0, "intermediate results must not have extended precision");
#ifdef __FAST_MATH__
#error "-ffast-math lets the compiler reorder operations"
#endif

// Returns (1 + annual_rate / 365) ^ day_count. The result of std::pow depends on the C library.
extern "C" double compute_daily_growth(double annual_rate, std::uint16_t day_count) noexcept {
    double growth = 1.0;
    for (double factor = 1.0 + annual_rate / 365.0; day_count > 0; day_count /= 2) {
        if (day_count % 2 == 1) {
            growth *= factor;
        }
        factor *= factor;
    }
    return growth;
}
