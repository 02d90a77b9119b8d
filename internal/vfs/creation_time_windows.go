package vfs

import "syscall"

func (f osFile) getInformation() (information syscall.ByHandleFileInformation, err error) {
	err = syscall.GetFileInformationByHandle(syscall.Handle(f.Fd()), &information)
	return information, err
}

func (f osFile) GetCreationTime() (int64, error) {
	information, err := f.getInformation()
	if err != nil {
		return 0, err
	}
	return information.CreationTime.Nanoseconds(), nil
}

func (f osFile) GetFileID() (uint64, error) {
	information, err := f.getInformation()
	return uint64(information.FileIndexHigh)<<32 | uint64(information.FileIndexLow), err
}
