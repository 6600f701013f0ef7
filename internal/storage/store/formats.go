package store

// This file specifies what is on the disk. Every later release must read it.
// docs/storage.md has the names of the files, and the head of a frame. Numbers
// in parentheses are bytes. A checksum covers the rest of its section.
//
// # Files
//
// A shard mostly has one data file of a kind. It begins another when the last is
// missing, damaged, not of the size that the store gave it, or 2 GiB long. Files
// of versions 2 to 4 have no generation in their names. A replay whose file is
// missing or taken writes to one whose generation has the top bit set. The pool
// has 16 files, by byte 8 of a blob's hash. The tag is in the names, where damage
// to a file cannot reach it.
//
// # Frames
//
// In the name of a page, a tile or an epoch, byte 24 is its kind, and the last 5
// bytes repeat bytes 8 to 12. Their keys end in zeros, and may begin alike.
//
// An item's plain body is the count of its blobs and their hashes, its stub, and
// the count of its parts. Each part is its count of blobs and its data. Counts are
// varints, and a varint length comes before the stub and the data.
//
// From about 16 KiB a body is split; version 2 has only plain ones. A split body
// is the bytes 80 00, the offset of the data in the body (4), the checksum of the
// list (4), the list, and the parts' data. The list is a plain body in which each
// part's data is replaced by the checksum (4) of all data up to that part's end.
//
// # Indexes
//
// An index covers a shard's files of one kind, as if each followed the last from
// the next multiple of 4,096: first any that the manifest lacks, and then those
// that it has, in its order. It has up to four sections. The first one's checksum
// starts from that of the files' generations and sizes, as varints, without the
// last size or a last generation of 0. The others start from the first one's.
//
//  1. Seven 8-byte numbers: the bytes of data covered, the count, size and digest
//     of the items, their range of blocks, and the count of omissions.
//  2. Pages of 170 entries in order of id: id (8), block (6), offset (6), size (4).
//     An id is the XOR of a name's first and last 8 bytes.
//  3. The first id of each page.
//  4. The omissions, if any: an entry and a cause (8) for each part of the file
//     that is known and not listed. The cause is 0 for unreadable, 1 for set aside,
//     2 for a frame that has been stored again, and 3 for the rest of a bad sector
//     that an earlier version skipped.
//
// Frames past the covered bytes are found by a scan at the start.
//
// # The manifest
//
// It is a checksum (4), the length that it covers (4), a byte of flags, pages, and
// zeros as room to grow. Its two files are written in place, one after the other,
// so a crash or a bad byte leaves one whole. The flags are:
//
//	 1  an earlier record is lost
//	 2  the peer has not stopped cleanly, so a start must find the journal
//	 4  that record was lost along with all other files
//	 8  a journal is missing
//	16  an upgrade has yet to look for lost bundles
//	32  the same for pages and tiles
//
// A page is the varint (kind × 2²⁴ + shard) / 64, a length, and records. A record is
// shard mod 64 (1), a length, and varints: the number of files, the generation and
// size of each, and the number of runs. A run is how many of the shard's blocks,
// tiles, pages or epochs to skip, and how many it then has. A shard's pages are
// numbered in order, from 2⁴⁸ times their level.
//
// # The journal
//
// It has one frame for each batch, whose name is zero and whose block is the number
// of its lap. A start replays no frame that follows one of a later lap. The body
// lists appends: kind (1), shard (3), generation (3), offset (5), length (4), and
// the bytes. The kinds are 0 for the pool, 1 for bundles, 2 for locators, 3 for
// pages, 4 for tiles, 5 for epochs and 15 for a shard's code.
//
// A parity frame of the same lap follows each, from the next multiple of 4,096. Its
// name is the byte 1, with the guarded frame's offset (8) at byte 8 and its size (8)
// at byte 16. Its body is the XOR of that frame's pieces of 4,096 bytes, and then,
// from the next multiple of 4,096, a diagonal frame, which the journals of earlier
// programs lack. That has the same name but for the byte 2. Its body is a checksum
// (4) for each sector in which the guarded frame lies, and the XOR of those
// sectors, each shifted by one byte more than the last.
