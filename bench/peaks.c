// The most that one core can multiply, in GFLOP/s, with nothing to load or store: the limit of a step's arithmetic.
// Run it on all of a machine's cores at once, since virtual cores may share their vector units.
//
//     gcc -O2 peaks.c -o peaks && for core in $(seq $(nproc)); do ./peaks & done; wait
#include <stdio.h>
#include <time.h>

#define TWELVE(STEP) STEP(0) STEP(1) STEP(2) STEP(3) STEP(4) STEP(5) STEP(6) STEP(7) STEP(8) STEP(9) STEP(10) STEP(11)
#define LOOP(NAME, STEP) \
    static void NAME(long rounds) { __asm__ volatile("vzeroall\n1:\n" TWELVE(STEP) "dec %0\njnz 1b" : "+r"(rounds)); }

#define FLOATS_512(SUM) "vfmadd231ps %%zmm14,%%zmm15,%%zmm" #SUM "\n"
#define WORDS_512(SUM) "vpdpwssd %%zmm14,%%zmm15,%%zmm" #SUM "\n"
#define BYTES_512(SUM) "vpdpbusd %%zmm14,%%zmm15,%%zmm" #SUM "\n"
#define FLOATS_256(SUM) "vfmadd231ps %%ymm14,%%ymm15,%%ymm" #SUM "\n"
#define WORDS_256(SUM) "vpmaddwd %%ymm14,%%ymm15,%%ymm13\nvpaddd %%ymm13,%%ymm" #SUM ",%%ymm" #SUM "\n"
#define BYTES_256(SUM) "vpmaddubsw %%ymm14,%%ymm15,%%ymm13\nvpaddw %%ymm13,%%ymm" #SUM ",%%ymm" #SUM "\n"

LOOP(floats_512, FLOATS_512) LOOP(words_512, WORDS_512) LOOP(bytes_512, BYTES_512)
LOOP(floats_256, FLOATS_256) LOOP(words_256, WORDS_256) LOOP(bytes_256, BYTES_256)

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static double gflops(void (*loop)(long), int lanes) {
    double began = seconds(), rounds = 0;
    for (; seconds() < began + 1; rounds += 1e6) loop(1e6);
    return rounds * 12 * lanes * 2 / (seconds() - began) / 1e9;
}

int main(void) {
    int is_wide = __builtin_cpu_supports("avx512vnni");
    double floats = is_wide ? gflops(floats_512, 16) : gflops(floats_256, 8);
    double words = is_wide ? gflops(words_512, 32) : gflops(words_256, 16);
    double bytes = is_wide ? gflops(bytes_512, 64) : gflops(bytes_256, 32);
    printf("{\"f32\": %.0f, \"int16\": %.0f, \"int8\": %.0f}\n", floats, words, bytes);
}
