/* The results that C leaves open, and that GCC varies between the copies of a loop.
 *
 * A NaN's sign is positive, and -0 is below +0. The system's headers then use these in place of
 * GCC's built-in functions. */
#pragma once
#pragma GCC system_header

#if __cplusplus >= 201103L
#define STENCIL_RULE constexpr
#else
#define STENCIL_RULE static __inline
#endif
#define STENCIL_RULES(real, f)                                                     \
  STENCIL_RULE real __stencil_copysign##f(real __a, real __b) {                    \
    return __builtin_copysign##f(__a, __b == __b ? __b : 0);                       \
  }                                                                                \
  STENCIL_RULE real __stencil_fmin##f(real __a, real __b) {                        \
    return (__a == __b ? __builtin_copysign##f(1, __a) < 0                         \
                       : __b != __b || __builtin_isless(__a, __b)) ? __a : __b;    \
  }                                                                                \
  STENCIL_RULE real __stencil_fmax##f(real __a, real __b) {                        \
    return (__a == __b ? __builtin_copysign##f(1, __a) > 0                         \
                       : __b != __b || __builtin_isless(__b, __a)) ? __a : __b;    \
  }
STENCIL_RULES(float, f)
STENCIL_RULES(double, )

#define __builtin_copysign __stencil_copysign
#define __builtin_fmin __stencil_fmin
#define __builtin_fmax __stencil_fmax
#define __builtin_copysignf __stencil_copysignf
#define __builtin_fminf __stencil_fminf
#define __builtin_fmaxf __stencil_fmaxf
#ifdef __cplusplus
#define __builtin_signbit(x) (__stencil_copysign(1.0, (double)(x)) < 0)
#endif
