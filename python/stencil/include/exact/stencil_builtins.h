/* Makes the system's headers use the functions of stencil_exact.h in place of GCC's built-in ones. */
#pragma once

#ifdef __cplusplus
#define __builtin_copysignf ::copysignf
#define __builtin_fminf ::fminf
#define __builtin_fmaxf ::fmaxf
#define __builtin_signbit(x) (::copysign(1.0, (double)(x)) < 0)
#else
#define __builtin_signbit(x) ((copysign)(1.0, (double)(x)) < 0)
#endif
