//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// A lane hashes one node. Its state is two registers, which hold the words
// ABEF and CDGH, and its message is four. Each SHA256RNDS2 waits for the one
// before, so a second lane runs in the gaps of the first.
//
// X0 is the implicit operand of SHA256RNDS2, X13 is scratch, and X14 swaps the
// bytes of each word.

DATA initial<>+0(SB)/8, $0x510e527f9b05688c
DATA initial<>+8(SB)/8, $0x6a09e667bb67ae85
DATA initial<>+16(SB)/8, $0x1f83d9ab5be0cd19
DATA initial<>+24(SB)/8, $0x3c6ef372a54ff53a
GLOBL initial<>(SB), RODATA|NOPTR, $32

DATA swap<>+0(SB)/8, $0x0405060700010203
DATA swap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL swap<>(SB), RODATA|NOPTR, $16

// START loads the first block of the node at n, by moving its children one
// byte along to make room for the tag. It points last at the second block.
#define START(n, last, abef, cdgh, m0, m1, m2, m3) \
	MOVQ       node_children(n), AX;     \
	MOVQ       node_children+8(n), BX;   \
	MOVOU      (AX), m0;                 \
	MOVOU      16(AX), m1;               \
	MOVOU      (BX), m2;                 \
	MOVOU      16(BX), m3;               \
	PALIGNR    $15, m2, m3;              \
	PALIGNR    $15, m1, m2;              \
	PALIGNR    $15, m0, m1;              \
	PSLLDQ     $1, m0;                   \
	PINSRB     $0, node_tag(n), m0;      \
	PSHUFB     X14, m0;                  \
	PSHUFB     X14, m1;                  \
	PSHUFB     X14, m2;                  \
	PSHUFB     X14, m3;                  \
	MOVOU      initial<>+0(SB), abef;    \
	MOVOU      initial<>+16(SB), cdgh;   \
	MOVBQZX    31(BX), AX;               \
	SHLQ       $8, AX;                   \
	LEAQ       ·lastBlocks(SB), last;    \
	ADDQ       AX, last;                 \
	PREFETCHT0 (last);                   \
	PREFETCHT0 64(last);                 \
	PREFETCHT0 128(last);                \
	PREFETCHT0 192(last);                \
	PREFETCHT0 255(last)

// ROUNDS runs the ith four rounds of the first block, on the words in m.
#define ROUNDS(i, abef, cdgh, m) \
	MOVOU       ·roundConstants+(16*(i))(SB), X0; \
	PADDD       m, X0;                            \
	SHA256RNDS2 X0, abef, cdgh;                   \
	PSHUFD      $0x0e, X0, X0;                    \
	SHA256RNDS2 X0, cdgh, abef

// EXTEND replaces the oldest four words of the message with the next four.
#define EXTEND(m0, m1, m2, m3) \
	SHA256MSG1 m1, m0;      \
	MOVO       m3, X13;     \
	PALIGNR    $4, m2, X13; \
	PADDD      X13, m0;     \
	SHA256MSG2 m3, m0

// BETWEEN ends the first block, and keeps the state in two spent registers.
#define BETWEEN(abef, cdgh, m0, m1) \
	MOVOU initial<>+0(SB), m0;  \
	MOVOU initial<>+16(SB), m1; \
	PADDD m0, abef;             \
	PADDD m1, cdgh;             \
	MOVO  abef, m0;             \
	MOVO  cdgh, m1

// LAST runs the ith four rounds of the second block.
#define LAST(i, last, abef, cdgh) \
	MOVQ        (16*(i))(last), X0;   \
	SHA256RNDS2 X0, abef, cdgh;       \
	MOVQ        (16*(i)+8)(last), X0; \
	SHA256RNDS2 X0, cdgh, abef

// STORE writes a state as a hash, at the address in out.
#define STORE(out, abef, cdgh, m0) \
	MOVQ       out, AX;           \
	PSHUFD     $0x1b, abef, abef; \
	PSHUFD     $0x1b, cdgh, cdgh; \
	MOVO       abef, m0;          \
	PUNPCKLQDQ cdgh, m0;          \
	PUNPCKHQDQ cdgh, abef;        \
	PSHUFB     X14, m0;           \
	PSHUFB     X14, abef;         \
	MOVOU      m0, (AX);          \
	MOVOU      abef, 16(AX)

// FINISH ends the second block, and stores the hash of the node at n.
#define FINISH(n, abef, cdgh, m0, m1) PADDD m0, abef; PADDD m1, cdgh; STORE(node_out(n), abef, cdgh, m0)

// The first lane has the node at SI, and the second the one at DI.
#define ROUNDS_1(i) \
	ROUNDS(i, X1, X2, X3); ROUNDS(i+1, X1, X2, X4); ROUNDS(i+2, X1, X2, X5); ROUNDS(i+3, X1, X2, X6)

#define STEP(i, abef, cdgh, m0, m1, m2, m3) ROUNDS(i, abef, cdgh, m0); EXTEND(m0, m1, m2, m3)

#define STEPS_1(i) \
	STEP(i, X1, X2, X3, X4, X5, X6);   \
	STEP(i+1, X1, X2, X4, X5, X6, X3); \
	STEP(i+2, X1, X2, X5, X6, X3, X4); \
	STEP(i+3, X1, X2, X6, X3, X4, X5)

#define LAST_1(i) LAST(i, R8, X1, X2); LAST(i+1, R8, X1, X2); LAST(i+2, R8, X1, X2); LAST(i+3, R8, X1, X2)

#define ROUNDS_2(i) \
	ROUNDS(i, X1, X2, X3);   ROUNDS(i, X7, X8, X9);    \
	ROUNDS(i+1, X1, X2, X4); ROUNDS(i+1, X7, X8, X10); \
	ROUNDS(i+2, X1, X2, X5); ROUNDS(i+2, X7, X8, X11); \
	ROUNDS(i+3, X1, X2, X6); ROUNDS(i+3, X7, X8, X12)

#define STEPS_2(i) \
	STEP(i, X1, X2, X3, X4, X5, X6);   STEP(i, X7, X8, X9, X10, X11, X12);   \
	STEP(i+1, X1, X2, X4, X5, X6, X3); STEP(i+1, X7, X8, X10, X11, X12, X9); \
	STEP(i+2, X1, X2, X5, X6, X3, X4); STEP(i+2, X7, X8, X11, X12, X9, X10); \
	STEP(i+3, X1, X2, X6, X3, X4, X5); STEP(i+3, X7, X8, X12, X9, X10, X11)

#define LAST_2(i) \
	LAST(i, R8, X1, X2);   LAST(i, R9, X7, X8);   \
	LAST(i+1, R8, X1, X2); LAST(i+1, R9, X7, X8); \
	LAST(i+2, R8, X1, X2); LAST(i+2, R9, X7, X8); \
	LAST(i+3, R8, X1, X2); LAST(i+3, R9, X7, X8)

// func shaOne(n *node)
TEXT ·shaOne(SB), NOSPLIT, $0-8
	MOVQ  n+0(FP), SI
	MOVOU swap<>(SB), X14
	START(SI, R8, X1, X2, X3, X4, X5, X6)
	STEPS_1(0)
	STEPS_1(4)
	STEPS_1(8)
	ROUNDS_1(12)
	BETWEEN(X1, X2, X3, X4)
	LAST_1(0)
	LAST_1(4)
	LAST_1(8)
	LAST_1(12)
	FINISH(SI, X1, X2, X3, X4)
	RET

// func shaTwo(a, b *node)
TEXT ·shaTwo(SB), NOSPLIT, $0-16
	MOVQ  a+0(FP), SI
	MOVQ  b+8(FP), DI
	MOVOU swap<>(SB), X14
	START(SI, R8, X1, X2, X3, X4, X5, X6)
	START(DI, R9, X7, X8, X9, X10, X11, X12)
	STEPS_2(0)
	STEPS_2(4)
	STEPS_2(8)
	ROUNDS_2(12)
	BETWEEN(X1, X2, X3, X4)
	BETWEEN(X7, X8, X9, X10)
	LAST_2(0)
	LAST_2(4)
	LAST_2(8)
	LAST_2(12)
	FINISH(SI, X1, X2, X3, X4)
	FINISH(DI, X7, X8, X9, X10)
	RET

// func shaPadded(out *Hash, blocks []byte)
TEXT ·shaPadded(SB), NOSPLIT, $0-32
	MOVQ  out+0(FP), DI
	MOVQ  blocks_base+8(FP), SI
	MOVQ  blocks_len+16(FP), CX
	MOVOU swap<>(SB), X14
	MOVOU initial<>+0(SB), X1
	MOVOU initial<>+16(SB), X2

block:
	MOVO   X1, X7
	MOVO   X2, X8
	MOVOU  (SI), X3
	MOVOU  16(SI), X4
	MOVOU  32(SI), X5
	MOVOU  48(SI), X6
	PSHUFB X14, X3
	PSHUFB X14, X4
	PSHUFB X14, X5
	PSHUFB X14, X6
	STEPS_1(0)
	STEPS_1(4)
	STEPS_1(8)
	ROUNDS_1(12)
	PADDD  X7, X1
	PADDD  X8, X2
	ADDQ   $64, SI
	SUBQ   $64, CX
	JG     block
	STORE(DI, X1, X2, X3)
	RET

// func hasSHA() bool
TEXT ·hasSHA(SB), NOSPLIT, $0-1
	MOVB  $0, ret+0(FP)
	XORL  AX, AX
	CPUID
	CMPL  AX, $7
	JB    done
	MOVL  $7, AX
	XORL  CX, CX
	CPUID
	BTL   $29, BX
	SETCS ret+0(FP)

done:
	RET

// func prefetch(b []byte)
TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ b_base+0(FP), SI
	MOVQ b_len+8(FP), CX

line:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	SUBQ       $64, CX
	JG         line
	RET
