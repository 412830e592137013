/* Gives the C library's functions the results of stencil_builtins.h, unless the source defines its own.
 *
 * These are GNU inline definitions, so that constant expressions still work. */
#if !defined STENCIL_EXACT_H && (defined __cplusplus || defined signbit)
#define STENCIL_EXACT_H

#ifdef __cplusplus
#define STENCIL_EXTERN extern "C"
#define STENCIL_NO_THROW throw()
#else
#define STENCIL_EXTERN extern
#define STENCIL_NO_THROW
#define __builtin_signbit(x) ((copysign)(1.0, (double)(x)) < 0)
#endif
#ifdef STENCIL_CANNOT_INLINE
#define STENCIL_INLINE STENCIL_EXTERN __attribute__((__weak__))
#else
#define STENCIL_INLINE STENCIL_EXTERN __inline __attribute__((__gnu_inline__, __always_inline__))
#endif

#define STENCIL_EXACT(real, name) \
  STENCIL_INLINE real(name)(real __a, real __b) STENCIL_NO_THROW { return __stencil_##name(__a, __b); }

#ifndef STENCIL_OWN_copysign
STENCIL_EXACT(double, copysign)
#endif
#ifndef STENCIL_OWN_copysignf
STENCIL_EXACT(float, copysignf)
#endif
#ifndef STENCIL_OWN_fmin
STENCIL_EXACT(double, fmin)
#endif
#ifndef STENCIL_OWN_fminf
STENCIL_EXACT(float, fminf)
#endif
#ifndef STENCIL_OWN_fmax
STENCIL_EXACT(double, fmax)
#endif
#ifndef STENCIL_OWN_fmaxf
STENCIL_EXACT(float, fmaxf)
#endif

#endif
