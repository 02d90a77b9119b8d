package wire

// BackupFormatByte precedes each encoded BackupRequest.
const BackupFormatByte = 0x81
