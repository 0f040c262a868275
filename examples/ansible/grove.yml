# Installs or updates every machine of a deployment. Run it after each `grove init`, `apply`, `rotate` or `revoke`:
#
#   ansible-playbook grove.yml --forks 50 -e site=$PWD/site -e package=$PWD/grove_VERSION_amd64.deb
#
# The machines are those that have a bundle, so no inventory is needed. One may be given all the same, for logins.
# Each machine needs current package lists, on Debian 12 with its backports.
# Leave out `package` to keep what is installed. A new package restarts the machine's units, so follow
# docs/upgrade.md for an upgrade.
- name: Find the machines
  hosts: localhost
  gather_facts: false
  tasks:
    - name: Add each bundle's machine
      ansible.builtin.add_host:
        name: "{{ (lookup('file', item) | from_json).host }}"
        groups: grove
        bundle: "{{ item }}"
      loop: "{{ query('fileglob', site ~ '/bundles/*.bundle') or undef(hint='there are no bundles in ' ~ site) }}"
      changed_when: false

- name: Roll out Grove
  hosts: grove
  become: true
  gather_facts: false
  tasks:
    - name: Install the package
      when: package is defined
      block:
        - name: Find out which Debian it is
          ansible.builtin.setup:
            gather_subset: ["!all", "!min", distribution]
        - name: Install libraft, which Debian 12 has only in its backports
          when: ansible_facts.distribution_release == 'bookworm'
          ansible.builtin.apt:
            name: libraft0>=0.22.1
            default_release: bookworm-backports
        - name: Copy the package
          ansible.builtin.copy:
            src: "{{ package }}"
            dest: /var/cache/grove.deb
            mode: "0644"
        - name: Install it with its other libraries
          ansible.builtin.apt:
            deb: /var/cache/grove.deb
          register: new_package

    - name: Install the bundle
      ansible.builtin.command:
        cmd: grove install - {{ '--restart' if new_package is changed else '' }}
        stdin: "{{ lookup('file', bundle) | string }}"
      register: installed
      changed_when: installed.stdout != 'Nothing changed.'
      no_log: true  # The bundle holds keys.
      failed_when: false

    - name: Check that the units run
      ansible.builtin.assert:
        that: installed.rc == 0
        fail_msg: "{{ installed.stderr | default('') }}"
        quiet: true
