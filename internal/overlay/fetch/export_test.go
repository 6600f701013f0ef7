package fetch

// Seal lets a fuzzer get past the checksum.
var Seal = seal
