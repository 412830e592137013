/* Fixes the results that C leaves open, and that GCC varies between the copies of a loop.
 *
 * `copysign` takes a NaN as positive, and `fmin` and `fmax` put -0 below +0. These are GNU inline
 * definitions, so constant expressions still work, and a source may define its own. */
#if !defined STENCIL_EXACT_H && (defined __cplusplus || defined signbit)
#define STENCIL_EXACT_H

#ifdef __cplusplus
#define STENCIL_EXTERN extern "C"
#define STENCIL_NO_THROW throw()
#else
#define STENCIL_EXTERN extern
#define STENCIL_NO_THROW
#endif
#ifdef STENCIL_CANNOT_INLINE
#define STENCIL_INLINE STENCIL_EXTERN __attribute__((__weak__))
#else
#define STENCIL_INLINE STENCIL_EXTERN __inline __attribute__((__gnu_inline__, __always_inline__))
#endif

#define STENCIL_EXACT(real, f)                                        \
  STENCIL_INLINE real(copysign##f)(real __a, real __b) STENCIL_NO_THROW { \
    return __builtin_copysign##f(__a, __b == __b ? __b : 0);          \
  }                                                                   \
  STENCIL_INLINE real(fmin##f)(real __a, real __b) STENCIL_NO_THROW { \
    if (__a == __b) return __builtin_copysign##f(1, __a) < 0 ? __a : __b; \
    return __builtin_isless(__a, __b) || __b != __b ? __a : __b;      \
  }                                                                   \
  STENCIL_INLINE real(fmax##f)(real __a, real __b) STENCIL_NO_THROW { \
    if (__a == __b) return __builtin_copysign##f(1, __a) < 0 ? __b : __a; \
    return __builtin_isless(__b, __a) || __b != __b ? __a : __b;      \
  }

#pragma push_macro("__builtin_copysignf")
#undef __builtin_copysignf
STENCIL_EXACT(float, f)
STENCIL_EXACT(double, )
#pragma pop_macro("__builtin_copysignf")

#endif
