// SPDX-License-Identifier: MIT
pragma solidity ^0.8.20;

/// Anybody can call init again, and that logs nothing.
contract Vault {
    address public owner = msg.sender;

    event Deposit(address indexed who, uint256 amount);

    function init(address newOwner) external { owner = newOwner; }
    function deposit() external payable { emit Deposit(msg.sender, msg.value); }

    function sweep(address payable to) external {
        require(msg.sender == owner, "not the owner");
        to.transfer(address(this).balance);
    }
}

/// It reaches the vault only in inner calls.
contract Thief {
    function setOwner(Vault vault, address owner) external { vault.init(owner); }
    function drain(Vault vault, address payable mule) external { vault.sweep(mule); }
}
