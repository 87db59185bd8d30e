//! Which instructions run the kernels. The choice changes speed and never a bit of any result.
//!
//! A [`Path`] exists only if this processor can run it, which is what makes [`crate::dispatch!`] safe.
#![allow(unsafe_code)]

use std::fmt;
use std::sync::OnceLock;

// Forcing a path lets one machine test or time the kernels of another. It changes no result, and no gain in speed was
// measured. It is off because the program picks the fastest path itself. Set it for such tests. See
// journal/decisions/arithmetic/native-engine-speed.md and journal/decisions/arithmetic/reproducible-arithmetic.md.
const VARIABLE: &str = "TRIMTAB_SIMD";

/// A set of instructions that this processor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path(Instructions);

#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Instructions {
    Portable,
    Avx2,
    Avx512,
    /// AVX-512, with `vpdpwssd` for products of integers.
    Avx512Vnni,
    /// For Zen 4 and later: `vdpbf16ps` for bfloat16, and `vpdpwssd` with Winograd's form for integers.
    Avx512Bf16,
    /// For Arm, with `sdot` for products of bytes.
    Neon,
}

/// `TRIMTAB_SIMD` names no path that this processor has.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{VARIABLE}={wanted} cannot run on this processor: unset it, or set it to one of {available}")]
pub struct UnknownPath {
    wanted: String,
    available: String,
}

impl Path {
    /// The path that every processor has.
    pub const PORTABLE: Self = Self(Instructions::Portable);

    /// Every path of this processor, the portable one first.
    pub fn available() -> Vec<Self> {
        #[allow(unused_mut)]
        let mut paths = vec![Self::PORTABLE];
        #[cfg(target_arch = "x86_64")]
        {
            use std::arch::is_x86_feature_detected as has;
            let avx2 = has!("avx2") && has!("fma") && has!("popcnt") && has!("bmi1") && has!("bmi2");
            let avx512 = avx2 && has!("avx512f") && has!("avx512dq") && has!("avx512bw") && has!("avx512vl");
            let (plain, paired) = (Self(Instructions::Avx512), Self(Instructions::Avx512Bf16));
            let vnni = avx512 && has!("avx512vnni");
            let bf16 = vnni && has!("avx512bf16") && crate::product::trial::same_bits(paired, plain);
            paths.extend(avx2.then_some(Self(Instructions::Avx2)));
            paths.extend(avx512.then_some(plain));
            paths.extend(vnni.then_some(Self(Instructions::Avx512Vnni)));
            paths.extend(bf16.then_some(paired));
        }
        #[cfg(all(target_arch = "aarch64", target_endian = "little"))]
        paths.extend(std::arch::is_aarch64_feature_detected!("dotprod").then_some(Self(Instructions::Neon)));
        paths
    }

    /// The path that `TRIMTAB_SIMD` forces, if it is set. A program calls this early, to refuse a bad value.
    pub fn forced() -> Result<Option<Self>, UnknownPath> {
        let Some(wanted) = std::env::var(VARIABLE).ok().filter(|name| !name.is_empty()) else {
            return Ok(None);
        };
        let paths = Self::available();
        let names: Vec<String> = paths.iter().map(Self::to_string).collect();
        match names.iter().position(|name| *name == wanted) {
            Some(index) => Ok(Some(paths[index])),
            None => Err(UnknownPath { wanted, available: names.join(", ") }),
        }
    }

    /// The forced path, or else the fastest. Decided once in a process.
    #[inline]
    pub fn chosen() -> Self {
        static CHOSEN: OnceLock<Path> = OnceLock::new();
        *CHOSEN.get_or_init(|| Self::forced().ok().flatten().unwrap_or_else(Self::fastest))
    }

    fn fastest() -> Self {
        // Intel's `vdpbf16ps` is slower than two fused multiply-adds, and it has no spare ports for Winograd's form.
        let suits = |path: &Self| path.0 != Instructions::Avx512Bf16 || is_made_by_amd();
        Self::available().into_iter().rfind(suits).unwrap_or(Self::PORTABLE)
    }

    #[doc(hidden)]
    #[inline(always)]
    pub fn instructions(self) -> Instructions {
        self.0
    }

    /// As [`crate::Vector::MANY_REGISTERS`].
    pub(crate) fn has_many_registers(self) -> bool {
        !matches!(self.0, Instructions::Portable | Instructions::Avx2 | Instructions::Neon)
    }

    /// [`Self::available`], and AMD's path wherever its products of integers can run, which need no bfloat16.
    #[cfg(test)]
    pub(crate) fn available_for_integers() -> Vec<Self> {
        let mut paths = Self::available();
        if paths.last() == Some(&Self(Instructions::Avx512Vnni)) {
            paths.push(Self(Instructions::Avx512Bf16));
        }
        paths
    }

    /// Compiles `kernel`, an `#[inline(always)]` closure, with this path's instructions and runs it. For
    /// lane-by-lane loops that the compiler vectorises by itself; others use [`crate::dispatch!`].
    #[inline(always)]
    pub fn run<R>(self, kernel: impl FnOnce() -> R) -> R {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: a `Path` exists only for instructions that this processor has.
            Instructions::Avx512 | Instructions::Avx512Vnni | Instructions::Avx512Bf16 => unsafe {
                x86::with_avx512(kernel)
            },
            #[cfg(target_arch = "x86_64")]
            // SAFETY: as above.
            Instructions::Avx2 => unsafe { x86::with_avx2(kernel) },
            _ => run_portable(kernel),
        }
    }
}

fn is_made_by_amd() -> bool {
    #[cfg(target_arch = "x86_64")]
    #[allow(unused_unsafe)]
    // SAFETY: every x86-64 processor has `cpuid`.
    return unsafe { std::arch::x86_64::__cpuid(0) }.ebx.to_le_bytes() == *b"Auth";
    #[cfg(not(target_arch = "x86_64"))]
    false
}

impl fmt::Display for Path {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self.0 {
            Instructions::Portable => "portable",
            Instructions::Avx2 => "avx2",
            Instructions::Avx512 => "avx512",
            Instructions::Avx512Vnni => "avx512vnni",
            Instructions::Avx512Bf16 => "avx512bf16",
            Instructions::Neon => "neon",
        })
    }
}

#[cfg(target_arch = "x86_64")]
#[doc(hidden)]
#[allow(clippy::missing_safety_doc)]
pub mod x86 {
    pub use crate::vector::avx2::Avx2;
    pub use crate::vector::avx512::Avx512;

    #[target_feature(enable = "fma")]
    pub(super) fn with_fma<R>(kernel: impl FnOnce() -> R) -> R {
        kernel()
    }

    #[target_feature(enable = "popcnt,bmi1,bmi2,avx2,fma")]
    pub fn with_avx2<R>(kernel: impl FnOnce() -> R) -> R {
        kernel()
    }

    #[target_feature(enable = "popcnt,bmi1,bmi2,avx2,fma,avx512f,avx512dq,avx512bw,avx512vl")]
    pub fn with_avx512<R>(kernel: impl FnOnce() -> R) -> R {
        kernel()
    }

    #[target_feature(enable = "popcnt,bmi1,bmi2,avx2,fma,avx512f,avx512dq,avx512bw,avx512vl,avx512vnni")]
    pub(crate) fn with_avx512_vnni<R>(kernel: impl FnOnce() -> R) -> R {
        kernel()
    }

    #[target_feature(enable = "popcnt,bmi1,bmi2,avx2,fma,avx512f,avx512dq,avx512bw,avx512vl,avx512bf16")]
    pub(crate) fn with_avx512_bf16<R>(kernel: impl FnOnce() -> R) -> R {
        kernel()
    }
}

#[cfg(target_arch = "aarch64")]
#[doc(hidden)]
#[allow(clippy::missing_safety_doc)]
pub mod arm {
    pub use crate::vector::neon::Neon;

    #[inline(never)]
    #[target_feature(enable = "neon,dotprod")]
    pub fn with_neon<R>(kernel: impl FnOnce() -> R) -> R {
        kernel()
    }
}

/// `dispatch!(path, kernel(a, b))` calls `kernel::<V>(a, b)` with the [`crate::Vector`] of `path`.
#[macro_export]
macro_rules! dispatch {
    ($path:expr, $($kernel:ident)::+($($argument:expr),* $(,)?)) => {{
        use $crate::path;
        let chosen: $crate::Path = $path;
        match chosen.instructions() {
            #[cfg(target_arch = "x86_64")]
            #[allow(unsafe_code)]
            path::Instructions::Avx512 | path::Instructions::Avx512Vnni | path::Instructions::Avx512Bf16 => {
                let kernel = $crate::path::inlined_once(#[inline(always)] || $($kernel)::+::<path::x86::Avx512>($($argument),*));
                // SAFETY: a `Path` exists only for instructions that this processor has.
                unsafe { path::x86::with_avx512(kernel) }
            }
            #[cfg(target_arch = "x86_64")]
            #[allow(unsafe_code)]
            path::Instructions::Avx2 => {
                let kernel = $crate::path::inlined_once(#[inline(always)] || $($kernel)::+::<path::x86::Avx2>($($argument),*));
                // SAFETY: as above.
                unsafe { path::x86::with_avx2(kernel) }
            }
            #[cfg(target_arch = "aarch64")]
            #[allow(unsafe_code)]
            path::Instructions::Neon => {
                let kernel = $crate::path::inlined_once(#[inline(always)] || $($kernel)::+::<path::arm::Neon>($($argument),*));
                // SAFETY: a `Path` exists only for instructions that this processor has.
                unsafe { path::arm::with_neon(kernel) }
            }
            _ => path::run_portable(#[inline(always)] || $($kernel)::+::<path::Portable>($($argument),*)),
        }
    }};
}

#[doc(hidden)]
pub use crate::vector::portable::Portable;

/// Stable Rust allows an attribute on a closure only where it is an argument.
#[inline(always)]
pub(crate) fn inlined<F>(kernel: F) -> F {
    kernel
}

/// A closure not declared `FnOnce` would be called through a shim that lacks the path's instructions.
#[doc(hidden)]
#[inline(always)]
pub fn inlined_once<R, F: FnOnce() -> R>(kernel: F) -> F {
    kernel
}

#[doc(hidden)]
#[inline(never)]
pub fn run_portable<R>(kernel: impl FnOnce() -> R) -> R {
    // Without the instruction, each `mul_add` is a library call.
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("fma") {
        // SAFETY: just detected.
        return unsafe { x86::with_fma(kernel) };
    }
    kernel()
}
