# Installs or updates every machine of a deployment. Run it after each `grove init`, `apply`, `rotate` or `revoke`:
#
#   ansible-playbook grove.yml --forks 50 -e site=$PWD/site -e package=$PWD/grove_VERSION_amd64.deb
#
# The machines are those that have a bundle, so no inventory is needed. One may be given all the same, for logins.
# Each machine must have bookworm-backports among its sources, for libraft0. Leave out `package` to keep what is
# installed. A new package restarts the machine's units.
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
        - name: Copy it
          ansible.builtin.copy:
            src: "{{ package }}"
            dest: /var/cache/grove.deb
            mode: "0644"
        - name: Install it with its libraries
          ansible.builtin.apt:
            deb: /var/cache/grove.deb
            default_release: "{{ libraries_from | default('bookworm-backports') or omit }}"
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
